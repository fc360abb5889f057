# A wiped first address failed `shard recover`

An independent test of recovery found this. Two nodes had retired their stores, and the third had lost its disk. If that one came first in
`--address`, the command failed, because a node without any store cannot tell which cluster to resume.

The command now tries the next address after that error. `test_recovery_skips_a_wiped_first_address` is the test. There is no cost.
