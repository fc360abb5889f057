# Four dependent pipelines got `OVERLOADED` on an idle node

An independent test of the front end found it: about 90% of the commands of four pipelines, each on a key
of its own, were refused.

The front end resumed a request that had waited for its claims with `run_handler()` instead of
`resume_with_claims()`. The request was thus subtracted twice from the count of running requests, which
wrapped around, and the reactor looked busy for the rest of its life. It now calls `resume_with_claims()`.

`FrontendTest.RefusesOnlyTheExpiredWritesOfDependentPipelines` checks the replies, and that the count
returns to zero. The fix has no cost.
