# Open: a recovery omitted a shard that the test considered saved

The fault suite showed this once, in `test_damaged_change_file_costs_no_other_shard[False]` on commit 7c65671.

**Symptom.** After both copies of the change files were overwritten, `shard recover` reported that the `KV` shard needed one of them, and left it
unavailable. Its only write preceded a table that held the key, and a restart.

**Cause.** Unknown. That is the [documented result](damaged-change-files-and-records.md) if the restart cancelled the checkpoint that wrote the table, which
the test does not rule out. The logs show neither.

**Status.** It did not repeat in 24 runs, nor in 16 that stopped the node as soon as the table appeared, nor in 24 on commit f1cf92e. No fix has been attempted.
The test is unchanged and unmarked, and CI does not run it.
