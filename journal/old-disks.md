# Empty, damaged and old disks

## Problem

Raft assumes that a replica never forgets a vote or an acknowledged entry. A wiped disk, a corrupt
file and a restored copy all break that. With one lagging replica, such a node can form a majority
that lacks acknowledged writes. The operator should only have to run the same command line again.

Release 0.1 retired a store as soon as a peer remembered a later log position, and detected copies by
one marker file that changed at each start. Targeted tests showed that both were wrong.

| Steps | Result in 0.1 |
|---|---|
| Start copies of all nodes for a restore test | The running originals retired their stores. |
| Start a decommissioned node after restoring the cluster | All three members retired their stores. |
| Restore five snapshots that were taken 2 s apart | Four nodes retired their stores. |
| Restore a node with `rsync -a --delete` | The unchanged marker was skipped, and an acknowledged write was lost. |
| Run `chgrp -R`, as Kubernetes does at a mount | The store looked copied, and two of three nodes did not serve. |
| Copy `retired-1` to `retired-1.backup` | The node deleted both. |

The wrong guess was that retiring a store is the cautious choice. It is for one node, but the evidence
is correlated: whatever makes one store look old usually does so for all.

## Options for an old store

These were compared by argument. Release 0.1 has the fifth, and this release the last.

| Option | Weakness |
|---|---|
| Keep the identity and catch up from a leader | That leader may be deposed, and the node may vote twice in a term. |
| Treat every restart as a possible rollback | Each replica then needs both other voters, so two of three nodes cannot resume after an outage. |
| Ask peers only | They know nothing when the only peer that saw the newest writes is down. |
| Compare file identities only | A block-level snapshot restores them too. |
| Both; retire a store that a peer proves old | A majority can retire at once. |
| The same, with a limit on simultaneous retirements | The limit needs a working cluster, and a restored one would never start. |
| Both; quarantine the replicas and keep the store | See the limits. |

## Design

| Evidence | Action |
|---|---|
| Empty directory | New identity. |
| The log or the engine is damaged as a whole, or both identity files are | The store moves to `retired-N`; new identity. |
| File identities differ, or a peer remembers later writes | Same identity and a new generation; replicas are quarantined until the other voters have reported. |
| Another process answers with this ID at the registered address | Exit. |
| None | Wait for every peer or 3 s, then start. |
| Unknown format version with a valid checksum | Refuse to start and change nothing. |

Evidence that arrives at run time is written to the file `invalid` or `outdated`, and the node restarts
inside its process. There is thus one code path, and a crash in between loses nothing.

**Generations.** Peers remember a generation with each log position, and refuse a node whose pair is
smaller. A quarantine raises the generation above any that a peer has named, so peers accept the shorter
log, and the process that it superseded is refused in turn. The step is random, so two copies of one
store differ. Once all voters of a shard have reported, quarantined or not, the most recent log wins.
A cluster restored from snapshots of all its nodes therefore needs no special mode.

**Second processes.** A quarantine assumes that the previous process is dead. When a node appears with
another address or generation, or beside a live session, its peer first connects to the last known
address, and refuses the newcomer and its claims if the previous process answers. An ordinary restart
needs no such probe.

**File identities.** Ignoring the marker's change time would have fixed `chgrp`, but then `cp -a` over
the original is invisible: it keeps the inode, the birth time and the modification time. Only a file that
is replaced as the node runs can tell the two apart. The progress record was already saved once a
second, so it now alternates between two files, and each holds the inode and birth time of the other and
of the log segments. That adds no sync, and makes the record redundant. Replacing a marker each second
would have added two durable writes and a removal.

**Deletion.** A retired store is deleted when the leaders of all shards report full replication without
a removed node. It records its own directory's identity, which no copy of it has.

A new identity replaces an unreachable one at its peer address when it registers. Repair then starts at
once, without the dead-node timeout, and the new node can be the target even in a cluster of three.

## Details that mattered

- The first version saved the generation only at startup, and the periodic record reset it. The next
  restart then looked like a rollback. The simulator found that in 2 of 120 seeds.
- Ignoring a removed node's log positions was not enough. Its gossip carried the routes that the restored
  cluster had abandoned, and their greater versions hid the real leaders. A version that a non-member
  announces is now read from the metadata shard, and pulled from that node only if the read fails.
- Snapshots that span a move leave routes that no replica reaches, or an earlier replica on a voter's
  node. `shard recover` took both for a working shard, and now compares descriptors and replica IDs.
- A virtual machine that is reverted with its memory keeps its incarnation, which 0.1 took as proof of
  continuity. The node now compares what a peer remembers with its current position. The peer cannot make
  that comparison, because a hello can be overtaken by later frames.
- A log that ends before the recorded position proves damage only in original files. A copy of a running
  node can hold an earlier log and a later record.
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

Later tests turned several of these limits into bugs: see [forks](restored-forks.md),
[rollbacks](undetected-rollbacks.md), [moves between snapshots](snapshots-across-moves.md) and
[reused seed addresses](reused-seed-address.md).

- A block-level rollback is undetected if every peer that knows better is down too. Peers persist
  positions once a second, so a peer that crashed can also have forgotten the last second. The same holds
  for files restored in place from a copy that is less than one save old.
- A machine that is reverted with its memory runs until its next handshake with such a peer, and is not
  detected if its log has passed the lost position by then. Comparing the position at which the last
  session ended would narrow that. It was rejected, because another reactor can still send after that
  moment, and a network failure would then quarantine a healthy node.
- Five simulated nodes were restored from snapshots with splits and random moves between them, followed
  by `shard recover`. With at most one move of each shard, 100 of 100 runs served every key. With a move of
  two thirds of the shards after each snapshot, 90 did. In 3, no replica of some shard remained. In 7, an old
  and a new configuration both elected a leader, and a node stopped at the check for two leaders of a term.
- Without birth times, the change time is compared, so `chgrp` still causes a quarantine there.
- A quarantined replica of three needs both other voters. If one is gone for good, run `shard recover`.
- A new identity cannot register while the metadata shard is down.
