# Damage on every replica lost the whole shard

An independent test of storage found this.

## Symptom

Each of three replicas had one bad block, at different keys. The shard was unavailable for good, and
`shard recover` found no replica, although every key had two intact copies.

## Cause

The survey of a recovery omitted damaged replicas.

## Fix

The survey reads each damaged replica completely, so that its engine knows all damage, and offers the intact
ranges. The state machine widens a damaged range to whole lists, because a list's header and blocks must be
from one moment. A selected replica is saved to `superseded/` and becomes remnants, from which the next attempt
recovers as usual. Retired stores are cut in the same way.

`ReplicaExtractor` does the cutting. It applies the unapplied log and the splits to rows in memory, in which the
damaged lists read as absent. The replica's own applier would block on them.

A shard can now be recovered only in part. An old replica checks only its start key for a newer shard, so a
missing first range gets a route without a replica, which fences a majority that returns.

An independent test of this fix found four faults in it:

| Fault | Correction |
|---|---|
| The unused part of a lagging replica had a new term, and outranked a damaged replica's intact range. | Every remnant records its source's log position, and is ranked by it. |
| A survivor with damage that nothing had read displaced an intact, older one. | A selected replica is read completely first, so a recovery takes time for each byte. |
| A damaged replica ignored the detached entries of other logs. | They are appended before it becomes remnants. |
| Intents are numbered for the whole shard. A write of an absent list shifted the numbers, confirmations missed their intents, and the next write of such an edge was dropped as busy. | Once a damaged key has been read, a write confirms the earlier intent of its edge. |

That replay still [reordered overlapping writes](reordered-recovered-writes.md).

## Tests and cost

`RecoveryTest.DamagedReplicasTogetherSupplyEveryKey`, `ReturningNodesSupplyTheRangeThatTheSurvivorCouldNotRead`
and `test_replicas_with_disjoint_damage_supply_every_edge`. The rows that a replica's log changes are held
outside `--memory-mib` during the extraction. Each key access has one more branch; that is unmeasured.

Later fixes cover [the writes after a split or merge](recovery-across-splits.md) and
[a list that is damaged on every replica](list-damaged-everywhere.md).
