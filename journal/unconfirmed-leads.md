# Leads that no test has confirmed

Independent tests left these. Each comes from reading unless it gives an observation.

| Area | Lead |
|---|---|
| Recovery | A replica that missed a merge into a recovered neighbor is saved as superseded. |
| Restores | One simulator run of an intermediate build lost an edge's new properties after a block rollback and a start of all nodes. The cause is unknown. |
| | The simulator's forks have no client writes, and it checks nothing in `superseded/`. A shard that elects a leader while the route of a lost merge covers it may stay fenced. |
| Storage, repair | [Several observations near capacity](failures-near-capacity.md) did not repeat. |
| Requests | A forward jump of cluster time expires writes in flight. Latency metrics may omit the time in the input buffer. |
| Tools | `verify` counts its 60 s of retries from the first failure, and can wait 1,000 s for a replica that reports no checksum. |
