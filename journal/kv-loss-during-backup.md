# A backup lacked the keys of a KV shard that was recovered during it

An independent test of the data tools ran `shard recover` during a backup, which exited with status 0 and without the
shard's acknowledged keys. Only the graph's shards [recorded their losses](writes-before-repair.md).

The leader of a KV shard now logs a random ID after a recovery or restore. `backup` reads the IDs with `KV.LOSSES` at its start
and end, and fails if they differ. Comparing Raft's loss terms would need no log entry, but a split or merge changes those.

The record is an expired command and is saved as an outcome, so earlier releases can apply and load it. Reading it needs
cluster version 6. A backup during which the version rises fails if a KV shard has any record.

The tests are in `tests/integration/test_backup_during_loss.py`. A backup sends two more requests to each KV shard.
