# The C++ client mishandled five failures

An independent test of the clients showed the first four, and found the last by reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Pipelines stayed on a node that replied `UNAVAILABLE`. | The address changed only before a retry. | It changes after any such reply. | `LeavesUnavailableNodeWithoutRetrying` |
| A routed read failed without a retry. | A leader's new client counted as never connected. | It is a clone of the connected one. | `RetriesFirstConnectionToALeader` |
| One untrusted certificate stopped the failover. | It was treated like a wrong password. | The other addresses are tried first, and retried if one has worked before. | `test_subcommand_skips_a_node_whose_certificate_is_untrusted`, `test_client_retries_beside_an_untrusted_certificate` |
| One invalid time blocked a `BulkWriter`. | The edge stayed buffered. | The error discards that edge alone. | `DiscardsOnlyTheInvalidEdge` |
| A write with an unknown outcome was reported as not applied. | `FULL` or a denial of a retry replaced `INDETERMINATE`. | The outcome stays unknown. | `KeepsOutcomeIndeterminateWhenRetriesGetFull`, `KeepsOutcomeIndeterminateWhenRetriesAreDenied` |

**Cost.** A client reconnects after each pipeline that touches an unavailable shard.
