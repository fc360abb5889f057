# Damage costs one replica

## Problem

Release 0.1 answered every checksum failure by retiring the store. One flipped bit on each of two
nodes, in different shards, left every shard two intact replicas. Both nodes discarded all of theirs,
so no shard had a majority.

A second defect had the same remedy. When a majority had lost committed entries, the replica that
still held them aborted on the new leader's first Append. After its restart it accepted the
conflict, because every position below its checkpoint counted as matching. One key then read `old`,
`new`, `old` under three leaders while `status` was healthy.

## Options

These were compared by argument; only the last was built.

| Option | Weakness |
|---|---|
| Destroy the replica and let placement add another | It deletes before any replacement exists, and the shard has one vote less meanwhile. |
| Quarantine it like a copied disk | It has forgotten nothing, yet it would need both other voters. With one of them down, the intact replica could not be elected to repair it. |
| Fetch only the damaged keys from a peer | Both sides must be at one log index, which a replica that cannot apply never reaches. It does not repair a conflict. |
| Keep acknowledging entries without applying them | Memory grows until the snapshot arrives, and the leader counts a copy that can never serve. |
| A flag in the hard state: vote, but neither lead nor acknowledge | Writes pause for one snapshot if the third replica is down. |

## Details that mattered

- Groups have no heartbeats, so an idle leader would never learn of the damage. The replica sends a
  notice every 500 ms, and rejects the resulting probe as if it had no log.
- The snapshot can be older than entries that the replica acknowledged. Its last position becomes
  its vote floor, which quarantine already had for forgotten entries.
- The first draft attributed each failed read to a replica, with a cache generation to discard
  reports about replaced keys. The engine lists damaged ranges for compactions anyway, and removes
  a range in the batch that replaces it, so that list is now the only evidence.
- Damage can stop a replay before a split. The right half then has a log but no state. It starts
  uninitialized, votes by its last position, and keeps those entries in its record.
- A replay waited for the right half of a merge to appear. It never can, because its parent would
  overlap the left half, so the store would not have started.
- Terms never decrease within a log. An entry below the checkpoint with a greater term than the
  checkpoint's therefore proves a conflict, although the local entry is gone.

## A quarantine that returned

Seed 918274068 of commit f30b27f left a shard unavailable with two of three voters running. The
first guesses were that the injector had exceeded a minority, or that `status` had reported a repair
too early. The trace showed only one lost disk in that round.

The shard had just moved to a store that was once a copy and had a slow disk. The new replica ended
its quarantine and said so before the sync. The leader promoted it and removed the old voter. The new
replica crashed and restarted in quarantine, and the leader's disk was lost 160 ms later, so one of
the two reports that it needed never came. A replica now calls itself quarantined until the end is
durable.

## Limits

- The replicas' own records share the engine. Damage to their blocks still costs the store, because
  they hold the votes and tombstones.
- If a replica also loses its vote and leads one term twice, two entries can share a position. Only
  `verify` detects that.
- Three replicas with damage in different blocks together hold all keys, but nothing combines them.
