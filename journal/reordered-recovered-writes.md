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
- A write is also skipped if its edge had an open intent and its sender repeats it with the same arguments. An independent test of
  recovery found this case: a write gets a new request ID after a `Busy` reply, which goes to bulk writes and to those queued for 50 ms.
  `OpenIntentEstimator` tells such a retry from a repeated request. It counts the intents of intact lists from the greatest confirmed number.
- An intent that a later command undoes stays open until then. That command is matched by edge, time and expiry.
- Any confirmation finalizes all other intents.

Of two sources that reach the same position, one that skips no merge and continues no remnant now wins.

## Tests and cost

`test_overlapping_writes_keep_their_order_beside_a_lost_list`, `LostListReplayTest` and
`ExactCopyOutranksARemnantThatMustReplayToItsPosition`. The index takes 64 bytes for each replayed write, and only such a replay builds it.
Each applied write makes up to three more virtual calls, which is unmeasured. A write that was in flight can stay one-sided until `verify --repair`.

## Still open

A write that was busy and never sent again is applied, and one that was busy during a failover can keep its first position.
The estimated numbers are too low from an intent of the lost list until the shard's latest intent is confirmed, and can be wrong after a
split or merge. A retry with a new request ID and a repeated request can then be taken for each other.
In general the log cannot decide these: whether a confirmation was for the earlier intent or for a write of the lost list depends on the
lost keys. `BusyWriteThatWasNotResentIsNotApplied` and `BusyWriteAppliesAtItsRetryDuringAWriteOfTheLostList` are expected failures.

So are `BusyWriteAppliesAtItsRetryAfterAFailover` and `BusyWriteAppliesAtItsRetryAfterASplit`, whose logs give the expected
result in a replay that lacks no keys. In the first, the earlier intent outlives its expiry, at which the estimate drops it. Without that
limit, an inexact number would keep an intent open for good. In the second, the right shard starts its estimate from the replay's intents,
which another edge's confirmation has finalized. No fix was attempted: that shard's numbers also count the lost list's intents.

## Open: sequential adds beside a slow write of the lost list

An independent test of recovery added one edge with the times 100, 200 and 100, each acknowledged before the next, while a removal in the
lost list waited for a paused node. After the recovery, the forward direction had time 200 and the reverse one 100.

The matching of retries by their arguments caused this. `OpenIntentEstimator` does not count the lost list's intent, so it misses the
confirmation of the edge's earlier write, and the first add looks like a busy attempt of the third. No fix was attempted.
`SequentialAddsKeepTheirOrderDuringASlowWriteOfTheLostList` is the expected failure.
