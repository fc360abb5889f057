# Recovering shards without a majority

## Problem

In release 0.1, `shard recover` made one replica the only voter of its shard. It kept the shard's ID
and epoch, and added 100,000 to the term and the configuration version. Targeted tests showed four
failures.

| Steps | Result |
|---|---|
| The two lost nodes start again | They elect a leader and serve overwritten values, even after being decommissioned. |
| The survivor missed a split | No replica has the right half's ID, and the left half's epoch loses to the directory's. The keys stay unavailable. |
| One node is lost and another is quarantined | The command sees two live nodes and changes nothing. |
| Two nodes retire their stores, and the third lags | The lagging replica wins, and the nodes then delete the only copies of the newer writes. |

The wrong guess was that a high term fences the old group. Raft does the opposite: a replica that
sees a higher term adopts it, and two old voters are still a majority of their own configuration.

## Options for fencing

These were compared by argument; only the last was built.

| Option | Weakness |
|---|---|
| Remove the lost nodes, which then retire their stores | It discards their replicas of healthy shards, and misses a second survivor on a live node. |
| Record the recovery in the metadata shard | The lost nodes can hold that shard's majority too. Gossip follows one version number, so two histories hide each other's changes. |
| A recovery counter in each descriptor | After a recovered shard merges with another, the counter would fence followers that have not applied the merge yet. |
| New shards, whose routes spread by themselves | One more file, and one small call whenever a peer becomes reachable. |

## Design

- **A recovered range is a new shard** with a new ID, so no message of the old group reaches it. Its
  epoch exceeds every known one by 2^24, and is at least 2^24 times [a time in seconds](recovery-order.md),
  which orders two recoveries that know nothing of each other.
- **A replica never serves once its router knows a newer shard for its start key.** That is checked
  when it would begin to lead and when recovered routes arrive, not for each request. The collector
  deletes it after the new shard's leader has answered, as it does after a merge.
- **Routes commute**, so nodes exchange the whole set without versions: at startup, before any
  replica runs; when a peer becomes reachable; and when they learn a new one.
- **Metadata caches are reconciled.** A node that learns of a recovered metadata shard has it number
  all records again, above the node's own version.
- **Survivors are chosen for each key**, by epoch and then log position. One that predates splits can
  cover healthy shards as well, since a hub's sub-partitions move to other nodes. Its log then gets
  ordinary split entries, so the state machine cuts its lists as always. The unneeded parts keep epoch
  0, which every route supersedes. Deleting their keys directly would leave list headers that refer to
  missing blocks.
- **A retired store is read like a restart**, up to the first damage in its log or its first unapplied
  split or merge, and the selected replicas are copied into the current store.

A lost `store/metadata` needs no command. It is a cache of the metadata shard, so a node with a
replica of that shard replays it into a new file, and the other nodes join that node.

## What the simulator found

With a lost majority at the end of every seed, 6 of 800 seeds failed: a removed edge reappeared in a
page, or a degree exceeded its list. The first guess was a seal. A surviving leader skips an empty
sub-partition, whose recovered replica can lack the seal and so never revokes it. Every leader now
drops its leader-only state when it learns of a recovery, but five of the six seeds still failed.

A recovery can leave a stale link beside a neighbor's current one, and a page returns only the newer
link of a neighbor. The repair therefore never saw the older one. `verify` now reads with `ALLLINKS`.

One seed missed the 90 s repair limit. The collector keeps a replica while the preceding one may still
merge it, so a returned node deleted its 40 adjacent replicas at one for each 2 s round. The old group
also kept offering snapshots to the survivor. A fenced replica now leaves Raft, so it can commit no
further merge and does not delay its neighbor.

## Limits

- An old majority that reaches no node which knows of the recovery cannot be told from a healthy one.
- Later fixes changed [missed splits](missed-split-remnants.md), [damaged logs](damaged-log-recovery.md)
  and [damaged tables](disjoint-damage.md).
- A retired store whose engine does not open is kept but not read.
