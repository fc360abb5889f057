# `verify --repair` deleted the last copies of adds

Independent tests of restores and upgrades found two regressions of [the loss records](writes-before-repair.md). In both, the
repair removed a reverse link that was the only copy of an acknowledged add, and exited with status 0.

## A restore of a cluster with two releases

A node of the earlier release resumed the source's shard without a loss term, so it seemed intact beside the target's shard.
With one node of each release and one replica, the repair deleted 83 of 83 such edges.

That release does leave a trace: its store has a flag if it was ever a copy. A node that opens such a store below cluster
version 5 marks its replicas. The mark follows splits, snapshots and recoveries. After the upgrade, a marked leader records a
presumed loss, unless its shard has a record, or has seen a repair or
[a removal without a tombstone](late-presumed-loss.md). The range then stores tombstones and is not trusted as an
index. A presumed loss proves no reverse link stale, because the copy can be years old.

Dropping all loss terms below version 5 would be simpler, but removals after the upgrade would leave no tombstones.
A removal below version 5 leaves none in any case, so writers must still pause during such an upgrade.

## An add between two losses

The second loss brought back the tombstone of a removal and lost the add that followed it. The source's shard is then in the
same state as without the add, so the evidence has to be in the target's shard:

1. A tombstone holds the version of its removal and the ID of the loss.
2. The commit of an add whose edge has a tombstone stores the add's version beside the reverse link. The commit of such a removal
   deletes it.
3. A snapshot can also bring back a tombstone after a repair has deleted it. So each repair records a version in every shard.
   No link is left over from a removal before it.
4. `EDGE.REPAIR` passes the greater of the two to the index, which ignores an older tombstone. A tombstone of the
   latest loss always counts, whatever the clocks.

## Tests and cost

`MixedRestoreTest` and `SecondLossTest` in `src/graph/loss_test.cc`, `tests/integration/test_writes_before_repair.py`,
and `UpgradeTest.OnlyAStoreThatWasCopiedBelowVersion5HasPresumedLosses`.

The store and cluster versions rise to 6. A tombstone grows by 15 bytes. Until the repair, each write that changes an edge in an
affected range reads one more key. An add over a tombstone stores 35 bytes, which remain unless the edge is removed before the
repair. A repair logs one more entry in each shard. A cluster with a node that was ever copied needs one repair after its
upgrade from below version 5. No times were measured.
