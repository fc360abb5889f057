# An interrupted export left a file that was imported

An independent test of the connectors interrupted an export, removed edges, exported again and imported
the directory. Removed edges returned from `follows.csv.PID.partial`. In a container, where the process ID
repeats, that file also made every later export fail. Only a destructor deleted it.

**Fix.** The temporary name is hidden and random. Its writer holds a lock, and the next writer of the same
path deletes the files without one. `import DIR` also skips the `.partial` files of release 0.1. `O_TMPFILE`
would leave nothing at all, but NFS lacks it.

**Test.** `test_killed_export_leaves_nothing_that_is_imported_or_kept`.

**Cost.** One listing of the directory for each output file.
