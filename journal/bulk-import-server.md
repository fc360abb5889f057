# The server's side of a bulk load

## Problem

An ordinary import costs 10 to 32 µs of server CPU for an edge: an observation, an intent, a commit at another shard and an
outcome. The aim was 4 µs for everything, with the client, two directions and three replicas. A prototype that only parsed,
sorted and wrote three copies needed 0.83 µs.

## Design

Clients send both directions as sorted batches, and a shard logs each as one blind command. A pass then removes duplicates and
builds the indexes. [bulk-loading.md](../docs/bulk-loading.md) has the protocol. These were considered and not built:

| Option | Why not |
|---|---|
| Staged files that replicas copy, and a logged merge | It would save the log and the delta files, but each of splits, moves, snapshots and restarts would need a protocol for those files. |
| The state of the type in the metadata shard | A node's copy can be stale, so only the shard itself can refuse a delayed batch. |
| The last client drives the end of the run | Its death between two shards would leave the type half open. |
| Reverse links derived from the deduplicated forward ones | A second exchange of all edges among the servers. Deleting the rare duplicates in both directions gives the same result. |
| Properties written blindly under their final key | The last duplicate would win, not the oldest. They wait under the link's key, unless the client declares its edges unique. |

## Measurements

`generate --load --bulk --deployment`, on tmpfs, with all nodes and clients on two cores of a machine whose other cores were
saturated, and without the compiler profile. Nodes had one reactor and 400 MiB. CPU time is that of the processes. Each row is
**one run**, and such runs differ by about 15%. None is from an idle machine.

| Version | Nodes, clients, edges | Server µs per edge | Client | Edges per CPU second | Rewrites |
|---|---|--:|--:|--:|--:|
| Batches as ordinary deltas | 3, 1, 16M | 4.41 | 0.45 | 205,000 | 1,320 |
| With the three changes below | 3, 1, 16M | 1.90 | 0.56 | 408,000 | 106 |
| The same with 273 small shards | 6, 4, 40M | 2.42 | 0.44 | 350,000 | 1,303 |
| Final | 4, 2, 24M | 1.74 | 0.50 | 446,000 | 184 |
| 128 MiB, properties on a third of the edges, an `OUT` list of 1M | 3, 1, 5M | 7.29 | 0.96 | 121,000 | 1,241 |

The three changes were measured only together. The first profile gives their shares:

1. **Slices without reads close.** Inserting deltas into indexes took 33% of the time, on leaders and in rewrites.
2. **Rewrites merge sorted runs** with a heap, in place of that index.
3. **Bulk deltas have their own budget.** The ordinary one of 1/16 caused twelve times the rewrites. Bases are now written 1.5 times.

No function takes more than 5% now. The file threads take a quarter, and the last rewrites with the pass a quarter to a third.
An edge and replica write 65 bytes of deltas and 38 of bases, beside the log. The goal of 600,000 would need bases built
directly from the batches, without delta files.

## What went wrong

- **Leaders kept their slices open.** The policy that cuts hubs estimates a list after sampled insertions, and that is a read. The pass
  now finds the long lists. Their cuts then followed the opening, so the run waits up to 10 s for them.
- **Moves.** Placement spreads new sub-partitions 2.5 s after their split, when they were already filling. `BULK.PLAN` now waits for
  that. On six nodes, all 163 snapshots then preceded the first row, at a cost of 11 s.
- **The split limits rise with the shard count,** so bisecting by the current limits makes too many shards. The planner first finds the
  greatest multiple that its own result sustains.
- **Waiting for the rewrites before the pass** lowered the share of `DeltaList::insert_delta` from 2.8% to 0.7% between two
  different workloads, but no gain in the total was measurable.
- **An abort could have deleted a live type.** A record that `shard recover` rolls back to before the opening finds the loss, aborts,
  and purges. An open fence therefore ends its token, and tells the driver so.
- **The first pacing did not pace.** It charged each batch to the core's scheduler, which caps every pause at 100 ms and forgives the
  rest, so all batches in flight passed together. `RowPacer` queues them, and slows with the store's backlog.
- **Slices in use closed.** "No read since the last sweep" is true of every slice just after a sweep. The next read then indexed all its
  deltas, and the replies behind it waited. The test now spans two sweeps.
- **A deposed leader refused rows for good.** It checked the fence before proposing, and lacked the new one after a pause. One simulator
  seed found it. Only apply checks the fence now.
- **The loader gave up on a slow cluster.** Two loads that shared one disk each had a batch without an answer for 60 s. The cause was not
  found. The loader now repeats for 10 minutes, but a batch that is applied after its deadline is still written again.

## Beside requests

Three nodes of one reactor and 512 MiB serve 10,000 operations a second on 2M edges, while `import --bulk` loads 5.4M of another type.
The figures are of `OUT` pages in consecutive windows of 12 s, on four cores of the same saturated machine. Each row is one run.

| Version | Load takes, s | p50, ms | p99, ms |
|---|--:|---|---|
| No load (three runs) | | 1.0 to 1.2 | 6 to 15 |
| Charged to the scheduler | 28 | 13, 2.2 | 901, 266 |
| `RowPacer` | 49 | 1.1 to 1.9 | 125, 219, 20, 21 |
| Also, slices in use stay open | 65 | 1.7 to 2.8 | 21, 23, 16, 13, 13 |

A leader sees only its own reactor's load and backlog. A follower that is busier than its leader is not protected.
