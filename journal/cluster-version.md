# Cluster version

## Problem

Release 0.1 accepts one peer protocol version, so every change of a message stops the cluster. Its
state machines also guess: an unknown write step runs as an abort, an unknown key-value operation as
a failed condition, and an unknown control command as nothing. Replicas of two releases would
diverge without an error. Both were found by reading the source.

## Options

These were compared by argument; only the last was built.

| Option | Weakness |
|---|---|
| Keep speaking protocol 1 to 0.1 nodes | They misapply new commands, and would keep the defects that the new messages fix. |
| Negotiate a version for each connection | A logged command reaches replicas that its proposer never connects to, including future ones. |
| An operator command raises the version | It permits a downgrade after all nodes were upgraded, but a forgotten step leaves fixes disabled. |
| The metadata shard raises it once every member has registered support | The last node's restart is irreversible. A dead member delays it. |

## Design

A node's record has its range of versions. The metadata state machine raises the cluster version to
the least maximum of the members, in the entry that changes a record, so no registration can
interleave. Version 1 is the default of metadata that 0.1 wrote. It restricts nothing in this release,
because no 0.1 node can connect.

An unsupported version is refused in three places, because each alone has a gap:

| Check | Gap |
|---|---|
| The handshake | A connection that is older than the rise stays open. |
| The registration | A downgraded member needs none to run its replicas. |
| The node's own copy of the metadata, at startup and on each change | It can be stale. |

The greeting keeps its 32 bytes, so that a 0.1 node reports the version instead of a timeout. The
ranges are in the authenticated hello.

An unknown command stops the whole node, like any decode error under a valid checksum. Stopping one
replica would leave a node that looks live, and repair would then move its data away.

## Measured

Three 0.1 nodes were killed 1.5 s apart under eight writers, so their log tails differed. Two restarted
with the new release and one with 0.1. Both sides logged the protocol mismatch, and the version stayed
1. After the third node's upgrade it rose to 2. All 6,449 acknowledged edges were present, and `verify`
had no finding.
