# A restored tombstone made the repair delete a later add

An independent test of [tombstones in every shard](repair-after-losses-in-turn.md) found this regression in three forms.

## Symptom and cause

A snapshot of the source's shard held a tombstone. The edge was added again, and the snapshot was restored. `verify --repair`
deleted the reverse link, which was the last copy of the add, and exited with status 0.

An add stored an [add record](repair-deleted-adds.md) only if its edge had a tombstone at that moment. Otherwise it relied on
the repair version of the target's shard. Both were missing in these cases:

| Before the add | Last copies deleted |
|---|---|
| A repair was interrupted after it had ended the source's loss, and before it had reached the target's shard. | 67 of 251 |
| A repair ended, and a restore of the target's shard reverted its repair version. | 251 of 251 |
| The source's shard was restored from a snapshot that precedes the removal. | 251 of 251 |

## Fix

1. Every commit updates the add record while the source's or the target's shard has a loss that is not `repaired`. The leaders
   set an existing flag of the command, so no format changes.
2. `verify --repair` moves every loss to `cleaning`, which stops new tombstones. It then sets every repair version, and only then
   deletes tombstones. Wherever it is interrupted, a later add has an add record or a repair version that follows all tombstones.
3. `status` reports a due repair in the `cleaning` phase too, and the first shard, which it asks, ends last.

## Tests and cost

`RestoredTombstoneTest` in `src/graph/remote_loss_test.cc`, and in `tests/integration/test_writes_before_repair.py`:

- `test_repair_restores_adds_that_follow_an_interrupted_repair`
- `test_repair_sets_versions_after_the_last_tombstone_and_before_the_first_deletion`
- `test_repair_restores_adds_between_restores_of_target_and_source`

Each add between a loss and the end of its repair stores 35 bytes. They remain unless the edge is removed during a loss.
The end of a repair reads the losses of each shard in five passes. No times were measured.

## Found by a test of this fix

| Case | Result | Now |
|---|---|---|
| A shard split while the repair set its version. | The right half got none, and a later repair deleted 126 of 251 last copies. | The step repeats until the shard's end is the same before and after it. A split and a merge within one step would still go unnoticed. The test is `test_repair_sets_the_versions_of_both_halves_of_a_concurrent_split`. |
| A node was restored while the repair ended. | The repair succeeded, and `status` hid the new loss. | The repair fails and asks for another run. The test is `test_repair_fails_if_a_shard_is_restored_while_it_ends`. |
| Both shards were restored from before a removal, an add replied 0, and the source's shard was restored from after the removal. | The repair applies that removal. | Open, and not attempted: such an add sends nothing to the target's shard. Tombstones in every shard introduced this case, and stay because the bug that they fix needs only two restores. `RepairRestoresAddThatChangedNothing` is the expected failure. |
