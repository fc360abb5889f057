# Approving the stop of a node

An independent test of the operator's procedures found the first three of these states, and
a test of their fixes the others. In each, `status --wait-healthy`,
`node ok-to-stop` or `/readyz` approved a stop that made shards unavailable.

| State | Cause | Fix |
|---|---|---|
| A restored node is starting | It drops Raft messages then, so leaders kept its match index from before the restore. The summary trusted them. | A voter counts only if its own node reports that it has started, holds the replica, and has not quarantined it. |
| A node is in its shutdown delay | Only its readiness probe knew. | Its report says so. It still counts for availability, but not for replication or `ok-to-stop`. |
| A wiped node is rebuilding while another pauses | The probe skipped unavailable shards, which were exactly those not yet rebuilt, and then kept its result. | Those shards count, as do shards that lagged before they became unavailable. A result that skipped a shard is not kept. |
| A move promotes a terminating learner | Only the reservation checked the target, and `ok-to-stop` ignored learners. | The leader asks the learner before it promotes it, and `ok-to-stop` assumes that a learner replaces a healthy voter. |
| The remaining voters cannot reach each other | Reports did not describe links between followers. | Each names the peers that its node cannot reach. |

Counting every unavailable shard against readiness was rejected: one shard without an intact replica would
take all of its nodes out of the load balancer at their next restart.

## Tests and cost

`tests/cluster/stop_approval_test.cc`, `tests/integration/test_stop_approval.py` and
`src/cluster/catch_up_state_test.cc`. A status report grows by 8 bytes for each replica; the time is
unmeasured. A replacement node stays unready while a shard that it must rebuild is unavailable. Nodes of an
earlier release do not report these states.
