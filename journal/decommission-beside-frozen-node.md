# `node decommission` waited for a frozen node

An independent test of the tools found this.

**Symptom.** If the node that the command polled froze, it waited for 10 minutes and never tried another `--address`.

**Cause.** The poll used the reply timeout of a shard move.

**Fix.** It uses the 30 s of `status`, and retries for 60 s.

**Test.** `test_decommission_fails_over_from_a_node_that_stops_replying`.

**Cost.** None was measured.
