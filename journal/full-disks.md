# Full disks

In release 0.1, three nodes that had filled their disks exited 64 to 111 times in 45 s, and served no
read or removal. With the reserve, on disks of 400 MiB, no node exited in two runs, and all 415 batches
of reads and of removals succeeded. [The limits](../docs/limits.md#disk) give the thresholds. Only the
chosen options were built.

## Where a write is refused

| Option | Assessment |
|---|---|
| A full replica stops acknowledging | Removals stall too, and the outcome is unknown. |
| Followers report to their leader, which refuses | A hub grows at the reverse link. Its shard must accept each commit whose intent is logged, so the refusal comes too late. |
| The entry node refuses, from a flag in the node's record | Chosen. It checks the routes of all three records of an edge and has sent nothing, so `FULL` always means "not applied". |

The flag needs the metadata shard, and takes a gossip delay that the reserve must cover. A full node
that is down refuses nothing, or one broken disk would stop the writes of a healthy majority.

## The size of the reserve

A share of the disk would refuse writes to an empty store on a large, mostly used disk. So would a
multiple of the cache size. The reserve therefore follows the data, and the dirty bytes count as used.

A preallocated file would also protect against other programs, but would add its size to the disk use
of every node. Without it, such a node still exits.

Replicas leave under 1.5 reserves and arrive only if 2 remain after the move, so a shard cannot move
back and forth. A node reports that room as a power of two, because each change of a load report
makes its neighbors plan again.
