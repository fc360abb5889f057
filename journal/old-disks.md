# Empty, damaged and old disks

## Problem

Raft assumes that a replica never forgets a vote or an acknowledged entry. A wiped disk, a corrupt
file and a restored copy all break that. With one lagging replica, such a node can form a majority
that lacks acknowledged writes. The operator should only have to run the same command line again.

## Options

These were compared by argument; only the last was built.

| Option | Weakness |
|---|---|
| Keep the identity and catch up from a leader | That leader may be deposed, and the node may vote twice in a term. |
| Treat every restart as a possible rollback | Each replica then needs both other voters, so two of three nodes cannot resume after an outage. |
| Ask peers only | They know nothing when the only peer that saw the newest writes is down. |
| Use a marker file only | A block-level snapshot restores the marker too. |
| Marker file and peers; a new identity once the store is known to be bad | See the limits. |

## Design

| Evidence | Action |
|---|---|
| Empty directory | New identity. |
| Checksum mismatch, missing part, or a log that ends before its recorded position | The store moves to `retired-N`; new identity. |
| A peer remembers a later log position | The same. |
| The marker's inode, birth time or change time differs | Same identity; replicas are quarantined until the other voters have reported. |
| None | Wait for every peer or 3 s, then start. |
| Unknown format version with a valid checksum | Refuse to start and change nothing. |

Damage found at run time writes the file `invalid` and restarts the node inside its process, so there
is one code path for retirement and a crash in between loses no evidence.

A new identity replaces those at its peer address when it registers. Repair then starts at once,
without the dead-node timeout, and the new node can be the target even in a cluster of three. A test on
real processes that replaces a wiped node and then an old copy, under writes, took 2.6 s in all.

## Details that mattered

- Rewriting one marker file in place leaves a moment at which a crash looks like a copy. Two names
  alternate, and the identity file selects one.
- A copy from before the node joined gets a new identity. It could otherwise create its initial
  replicas a second time, and cloned machine images would share an ID.
- A wiped node whose `--join` lists only itself cannot find the cluster. Members that list its address
  contact it when its old identity stops answering.
- A copy cannot tell a new shard from one that it has forgotten, so it quarantines every replica that
  a message creates. That left the new half of a missed split unavailable after one more failure.
  `ShardLineage` now proves from the parent's vote floor that the split followed the restore, and a
  pre-vote carries the descriptor for that proof, because without a leader no snapshot arrives.
- The copy flag used to expire after ten minutes. A copy that was cut off for that long could then
  vote for a replica that it had forgotten, so the flag is now permanent.
- A restored store whose identity has already been replaced keeps voting until no shard depends on
  it, and then retires.

## Limits

- A block-level rollback is undetected if every peer that knows better is down too. Peers persist
  positions once a second, so a peer that crashed can also have forgotten the last second.
- A quarantined replica of three needs both other voters. If one is gone for good, stop the copied node
  and run `shard recover`.
- A new identity cannot register while the metadata shard is down.
