# A recovery beside a lost list reorders overlapping writes

A reading of [the fix for disjoint damage](disjoint-damage.md) found this, and a test with one replica confirmed it.

## Symptom

Eight clients added and removed the same edges at once. Another list of their shard then lost a block on every replica. After
`shard recover`, edges of the intact list that had been absent were present.

## Cause

A write of an edge that has an intent is logged, changes nothing, and is logged again once that intent is final. A confirmation
names intents by their number in the shard, and an abort by a version. Both depend on the outcomes of the lost list's
writes. The replay therefore applies each write where it first appears. By reading, it can also miss aborts and leave confirmed intents open.

## Still open

A fix can look ahead in the log: skip a write whose request appears again, and match an abort by edge, time and expiry. That has not been
tested. It would not decide a write that was busy and never sent again, because that depends on the lost keys.
`test_overlapping_writes_keep_their_order_beside_a_lost_list` is the expected failure.

Of two sources that reach the same position, one that skips no merge and continues no remnant now wins, which avoids some such replays.
The test is `ExactCopyOutranksARemnantThatMustReplayToItsPosition`.
