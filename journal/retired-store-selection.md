# `shard recover` ignored intact retired stores

Independent tests of operations and of membership found the two cases.

| Symptom | Cause | Fix |
|---|---|---|
| After every node had retired its store, a copy of the directories, or the loss of both identity files, made the command answer that the node had no retired store. | It accepted only metadata that listed the node's predecessor, which was then an ID that never joined, or zero. | The predecessor only selects among several clusters. With stores of several and no match, the error says so. |
| After one half of a missed split had been rebuilt on a node, the other half was not recovered from its retired store. | A retired replica could be installed only whole, so any overlap excluded it. | `ReplicaExtractor` applies its log and splits outside the current store, and only the lost ranges are copied. |

The tests are `RecoveryTest.ClusterResumesFromRetiredStoresWithoutIdentityFiles` and
`RetiredReplicaSuppliesTheHalfThatWasNotRebuilt`. A recovery reads each selected retired replica twice, once to
find its damage.
