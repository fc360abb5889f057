# Subcommands reported success after they had failed

Independent tests of the operator's tools found both faults.

- `cluster down` left nodes running after the files of an earlier node, or the PID files, were deleted. It
  stopped listing at the first missing index, and trusted the PID files. The list now extends to the last
  node with files or a process, and `up` and `down` first restore the PID files from the command lines in `/proc`.
  The test is `test_local_cluster_stops_nodes_whose_files_are_gone`.
- `status`, `verify` and `shard list` exited with status 0 when their output could not be written, because the
  buffer was flushed only at exit. `main` now flushes and checks it for every subcommand. The test is
  `test_unwritable_output_fails_the_subcommand`.

As a consequence, `cluster up` starts an empty node at the index of a deleted one, if a later node exists.
