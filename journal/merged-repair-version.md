# A merge discarded a repair version, and `verify --repair` deleted adds

An independent test of restores found this gap in [the repair versions](repair-deleted-adds.md). A snapshot from between a loss
and its repair brought back tombstones. An intact shard then merged with a restored one, and the next repair deleted 55 of 228
reverse links that were the last copies of adds.

## Cause

A shard had one repair version, and a merge kept the lesser. The intact shard's links then seemed older than the tombstones.
Keeping the greater would undo removals in the other range.

## Fix

A merged shard also stores the key ranges whose repair version is greater than its own. Splits and loss records keep them, and the
next repair clears them.

## Tests and cost

`MergeKeepsRepairVersionOfEachRange` and `MergeDoesNotExtendRepairVersion` in `src/graph/late_loss_record_test.cc`.

The shard's saved state has one more appended field: two keys and a version for each merged range, until the next repair.
