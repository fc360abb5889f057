# A second recovery ignored the newer retired stores

An independent test of recoveries found this in 4 of 4 runs.

All nodes retired their stores, `shard recover` ran, and 300 edges were acknowledged. Within about 1 s, all nodes were killed
and retired their stores again. The second recovery exited with status 0, but used the older stores, so those edges were missing.

A recovered shard takes writes before its nodes' new identities are in the metadata. The survey dropped the newer replicas,
because it knew none of their members. It now also accepts a retired store whose metadata file has the cluster's ID, at the
cost of reading that file.

`SecondRecoveryTest` in `tests/cluster/recovery_replay_test.cc` has this case, and a control with registered nodes.
