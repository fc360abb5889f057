# Repeated and concurrent administrative requests

An independent test of the operator's commands observed the first of these, and suspected the others from reading.
Each test is in `tests/cluster/`, and failed before its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A move got `INDETERMINATE ... busy` after a failover. | The new leader took over 100 ms to remove the first attempt's learner. | A resent move waits for up to 5 s. | `change_outcome_test.cc` |
| An invalid change got `INDETERMINATE`. | Every refusal of a resent request counted as unknown. | An invalid argument fails every attempt, so it stays `ERR`. | The same |
| Two transfers exceeded a node's headroom. | A refused second move of a shard released the first one's reservation. | The moves share one grant until the last has ended. | `transfer_space_test.cc` |
| A decommission by address reported success for a node that had moved away. | The address resolved to an earlier, removed identity. | Such an address is refused while any decommission is unfinished, and otherwise prefers an identity without a successor. | `decommission_test.cc` |

The only cost is that a redirected second move is refused after 5 s instead of 100 ms.

Two other suspicions were dismissed by argument. A `FULL` refusal sends one query, which is less than the write that it
replaces. A move that starts after `ok-to-stop` promotes only a replica that has caught up, in another failure domain,
so both of its configurations keep a majority without the approved node.
