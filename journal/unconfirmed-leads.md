# Leads that no test has confirmed

Independent tests left these. Each comes from reading unless it gives an observation.

| Area | Lead |
|---|---|
| Recovery | A replica that missed a merge into a recovered neighbor is saved as superseded. |
| Restores | Ordinary faults created `superseded/entries-*` three times. `print-superseded` succeeded with `rows-0` missing. |
| | Restoring the same backups twice can lower the generations. The simulator's forks have no client writes, and it checks nothing in `superseded/`. |
| Repair | One simulator run of an intermediate build ended with a shard stuck at four voters. It predates exact replays. |
| | One run with data beyond the cache and contended CPUs had 19 under-replicated shards 50 s after its last fault. |
| Storage | Small writes of uncached 1 MiB values reached 149 MiB at a limit of 128, in one of four runs. |
| | After one of 16 restarts, 756 of 8,000 reads failed although `status --wait-healthy` had returned. |
| | SIGTERM waits until the store has opened, which a long replay can delay. |
| Administration | Five of 276 shard changes under faults got `INDETERMINATE` because their shard was busy. A redirect can turn `ERR` into `INDETERMINATE`. |
| | A refused second move cancels the first one's disk reservation. Each `FULL` refusal queries the full node. |
| | A repeated decommission by address can select an earlier identity. `ok-to-stop` does not cover a move that starts after its approval. |
| Requests | A forward jump of cluster time expires writes in flight. Latency metrics may omit the time in the input buffer. |
| | A split `OUT` list might repeat a neighbor in one page. In `EDGE.ADDMANY`, a repeated edge's later time might win after an abort. |
| Tools | `verify` counts its 60 s of retries from the first failure, and can wait 1,000 s for a replica that reports no checksum. |
