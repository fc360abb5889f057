# No leadership for a stopping node

## Problem

Nodes that stopped together handed each shard back and forth until they exited. A node that had stopped first missed more
than the 64 terms that a compacted log remembers, could not prove that its history was contained in the snapshot, and
saved its replicas as superseded. In the simulator, three stopping nodes won 33 elections, and a restart reported six lost histories.

## Options

| Option | Result |
|---|---|
| A draining replica ignores the transfer | Not built. The shard would pause for the 500 ms of the timeout. |
| Leaders learn from gossip which nodes stop | Not built. The signals arrive together, before any gossip. |
| **The target refuses, and the leader tries another voter** | Chosen. No election and no lost history remain. |

The refusal is in Raft, so it covers the same mistake in four other places: placement returned leaders to a node that had
announced its shutdown, and so could a manual transfer, the return to the first voter after a restart, and a leader that
leaves its group. That last one needs some successor, so a slow or stopping node accepts its second request.

A replica that misses 64 terms for another reason is still saved as superseded.
