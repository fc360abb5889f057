# Splits and merges

## Problem

A leader holds state that is not replicated: queued reads, writes that wait for an intent, commits
in flight to other shards. When the range changes, all of it would have to follow its keys. Entries
that were proposed for the old range could also apply to the new one. Other systems have served stale
reads through exactly these two gaps.

## Serving stops for the change

A leader stops serving when it proposes a split, a freeze or a merge, and starts again when that
entry has applied. It drops its volatile state, as at the end of a term, and tells the routers to
resend what it has not answered. Writes carry request IDs, so resending is already safe.

No command can then apply under another range than the one it was proposed for, and a state machine
needs one path for elections, transfers, splits and merges alike. The cost is one consensus round of
delay for the shard's requests. The alternative, an epoch in each command and a handover of every
queue, was not built.

A split's right half needs an election. The parent's leader campaigns for it at once.

## Merges

The left replica absorbs the right replica on its own reactor, so both must be complete there.

The first design let the right shard freeze itself, ask the left one to merge, and unfreeze if the
left one's epoch moved on without it. That is wrong: after a merge and a new split at the same key,
the left shard looks exactly as if it had refused, and two right replicas that had not yet been
absorbed could unfreeze and serve the range a second time.

So the left shard coordinates a two-phase commit in its own log, and the right one never decides.
`src/kv/shard_merge.h` lists the steps. The right replicas need only hold the freeze entry, not have
applied it, because the merge entry names its index; that saves a round while requests wait.

Shards merge only within one lane, which a split inherits. Otherwise two replicas on one node could
belong to different reactors, and aligning them would need a move within a node.

## Destroying replicas

A voter that is destroyed by mistake has lost its log, so only proof counts: a committed
configuration without it, a message for a later replica ID on the same node, or a confirmed leader's
newer descriptor for its start key. A merged-away replica is kept for as long as its left neighbor on
that reactor is behind, because that neighbor may still have to absorb it.

The first version overlooked that a replica which has yet to apply a split also holds the data of the
right half, whose voter it remains. Replacing it by a snapshot, or destroying it after its removal,
deleted that data. With both followers affected, the half was left on one disk; the simulator lost
writes that way once in about 26,000 seeds. A replica now applies such a split first.
