# Concurrent backups, and concurrent restores, all continued

An independent test of the data tools started two backups into one directory. Both found it empty, replaced each
other's files and exited with status 0, and `restore` refused the result. By reading, it found the same
mistake in `restore`, which ignored the reply to its `KV.PUT ... NX`. The slower of two restores could overwrite
clients' writes after the faster had reported success.

**Fix.** A backup creates the entry `unfinished` atomically before it checks for other entries. A restore fails if
another has written the record first. That record is at first a unique claim, which `--resume` refuses. It becomes the
checksum only if the cluster is still empty, because another restore can have finished meanwhile.

**Tests.** `test_backup_refuses_the_directory_of_a_running_backup`,
`test_only_one_of_two_concurrent_restores_starts` and `test_restore_does_not_start_after_another_has_finished`.
Apart from a second scan of the empty cluster, the fixes have no cost.
