# Bounded pipelines of mostly reads lost their writes

An independent test of the front end found two cases in which no [probe](backlog-arrival-times.md) advanced a
connection's arrival time, so that every write was refused from 5 s on.

| Pipeline | Cause | Fix | `WriteExpiryTest` |
|---|---|---|---|
| 2.6 MB of outstanding reads, and a write every 6 s | Only a write started a probe, too late for itself. | A read starts one after 2 s of backpressure, if its user may write. | `AcceptsTheFirstWriteOfABoundedPipelineOfReads` |
| Occasional replies of 3 KiB | A read that is repeated with more credit counted as waiting for memory, which ends a probe. | Only a failed reservation ends it. | `...WhoseReadsExceedTheirCredit` |

The cost: an unbounded pipeline of reads has its replies withheld once, for up to 2 s, and a bounded one that exceeds
the input buffer idles for about a twentieth of the time.
