# `verify` waited 24 hours for a frozen node

An independent test of the data tools froze a node as it received `ADMIN.CHECKSUM`. That one command reads all
data, so its reply timeout was 24 hours.

**Fix.** The command has no timeout. Every 10 s, `verify` requests the status from the same address on another
connection. It fails over if that gets no answer, or if any node has gone down, which covers a load balancer.
TCP keepalive detects a machine that restarted between two probes. One command for each shard would also bound
the wait, but the client would then have to follow splits and merges, which the node already does.

**Tests.** `test_verify_fails_over_from_a_node_that_freezes_during_the_comparison`, and
`test_verify_waits_for_a_slow_comparison` for the opposite mistake.

**Cost.** One status request every 10 s. After a failover, the comparison starts again from the first shard.

## Two more timeouts

An independent test of the data tools suspected both from the code.

| Defect | Fix | Test |
|---|---|---|
| The 60 s of retries included a running comparison, so a second failure a minute after the first ended `verify`. | A wait that `should_keep_waiting` confirmed no longer counts, unless it ends with an error reply. | `ClientTest.ConfirmedWaitDoesNotCountTowardRetryTimeout` |
| A live replica that reported no checksum was given 50 attempts of 20 s. | No attempt starts more than 60 s after the first failed one. | `ReplicaComparisonTest.StopsRetryingIfALiveReplicaAppliesNoEntry` |
