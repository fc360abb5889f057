# `node decommission` waited for a frozen node

An independent test of the tools found this.

**Symptom.** If the node that the command polled froze, it waited for 10 minutes and never tried another `--address`.

**Cause.** The poll used the reply timeout of a shard move.

**Fix.** It uses the 30 s of `status`, and retries for 60 s.

**Test.** `test_decommission_fails_over_from_a_node_that_stops_replying`.

Its first query, and those of `status`, `ok-to-stop` and `shard list`, also failed if their connection closed. They only read, and are now
retried. That test is `test_status_fails_over_if_its_connection_closes`.

**Cost.** None was measured.
