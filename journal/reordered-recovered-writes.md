# A recovery beside a lost list reordered overlapping writes

A reading of [the fix for disjoint damage](disjoint-damage.md) found this, and a test with one replica confirmed it.

## Symptom

Eight clients added and removed the same edges at once. Another list of their shard then lost a block on every replica. After
`shard recover`, edges of the intact list that had been absent were present.

## Cause

A write of an edge that has an intent is logged, changes nothing, and is logged again once that intent is final. A confirmation
names intents by their number in the shard, and an abort by a version. Both depend on the outcomes of the lost list's
writes. The replay therefore applied each write where it first appeared, missed aborts, and left confirmed intents open.

## Fix

Such a replay no longer uses those numbers. It looks ahead in the log, through `CommandIndex`:

- A write is skipped if its request appears again, unless either is a router's retry.
- An intent that a later command undoes stays open until then. That command is matched by edge, time and expiry.
- Any confirmation finalizes all other intents.

Of two sources that reach the same position, one that skips no merge and continues no remnant now wins.

## Tests and cost

`test_overlapping_writes_keep_their_order_beside_a_lost_list`, `LostListReplayTest` and
`ExactCopyOutranksARemnantThatMustReplayToItsPosition`. The index takes 32 bytes for each replayed write, and only such a replay builds it.
Each applied write makes one more virtual call, which is unmeasured. A write that was in flight can stay one-sided until `verify --repair`.

## Still open

A write that was busy and never sent again is applied, and one that was busy during a failover keeps its first position.
In general the log cannot decide these: whether a confirmation was for the earlier intent or for a write of the lost list depends on the
lost keys. Bounds on the numbers would decide some cases; that has not been attempted. `BusyWriteThatWasNotResentIsNotApplied` is
the expected failure.
