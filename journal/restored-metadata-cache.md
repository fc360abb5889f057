# A restored cache that is newer than the metadata shard

An independent test restored seven nodes from snapshots. One node's snapshot followed a split that all replicas of
the shard, and of the metadata shard, had lost. After the documented steps, that node failed all 200 reads of the
shard, while the others reported a healthy cluster.

Gossip compares only version numbers, and the restored metadata shard had passed the node's version with other
changes. The lost route was therefore neither spread nor replaced, and `shard recover` did not see it.

A node whose store is a copy now sends its cached routes to the metadata shard once, and has it renumber its
records. The lost split is then unavailable on every node until `shard recover`, which is the next step of a restore.
Each restored node makes every node fetch the metadata again; that is unmeasured.

The test is `tests/cluster/restored_metadata_test.cc`. It checks the node's route, because its reads succeed without the fix too.
