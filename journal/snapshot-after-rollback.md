# An election after a snapshot to a rolled-back voter

The simulator found a lost write after an unmarked rollback of one disk, although all nodes started together.

The only node with the write was elected, and sent both other voters a snapshot that preceded the write. A snapshot
replaces the replica, which then had no leader and no longer counted as restarted. The two elected a leader without
waiting for the third voter, and its entry was replaced without a copy in `superseded/`.

A replica now stays restarted across a snapshot, until it commits a later entry. Its elections can therefore wait for
up to 3 s, as after any restart. The test is `tests/cluster/snapshot_after_rollback_test.cc`.
