# Knowledge of a node outlived it

Independent tests of membership and of operations found three cases. In each, a router never sent the
message that would have corrected it.

| Symptom | Cause | Fix |
|---|---|---|
| Without the metadata shard, a node could not find a shard that repair had moved. | A search asked only the replicas of the old route, which were all dead. | It then also asks the nodes of its other routes, one at each step. |
| A restarted node answered `FULL` for a full node that was dead. | A peer that was never contacted does not count as down, and a refused write contacts nobody. | A refusal queries that node, so refusals end about 1 s after the first. |
| `EDGE.ROUTES` named a dead node for over 40 s. | Only a request to a shard corrected its route. | The command checks the leaders that it names, and queries the replicas of those that are down. A later call has the result. |

`StaleRouteTest` covers the first two, and `test_routes_stop_naming_a_dead_node` the third. Each fails without
its fix. The cost is those queries; it was not measured.
