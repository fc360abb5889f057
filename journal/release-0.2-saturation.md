# Saturation of release 0.2 against `36f6e7a`

## Problem

The slice store alone [reached 1.56 times](engine-gate.md) the saturation rate of `36f6e7a`, where twice was required. [Cheaper reads](cpu-costs.md)
and [paced checkpoints](paced-checkpoints.md) followed. `docs/performance-deployment.md` has the commands and all runs of this comparison.

| Figure | Required | `cba4984d` | Met |
|---|---|---|---|
| Saturation, relative | 2 | 2.11 by the medians; 2.18, 2.11 and 2.43 by pairs; 1.92 for the worst new run over the best old one | Yes |
| Loads per operation | Under 0.02 | 0.008 to 0.017 | Yes |
| Half of the memory, relative | 1.2 | 1.48; 1.47, 1.61 and 1.48 by pairs | Yes |
| Bytes written per write and replica | 700 | 512 to 599 | Yes |
| Peak disk ratio | 1.4 | 1.36, 1.63 and 1.51; 1.67 during the bulk load | No |
| Bulk import, edges/s per core | 250,000 | 404,000 per second of CPU time, the client's included; 142,000 for each of the 8 server cores | By CPU time only |

At saturation a node's reactors computed for 70% of the time, sent for 17%, submitted reads for 2%, did background work for 7% and were idle for 4%.
An operation took 7.1 to 8.0 µs, against a limit of about 5.

## Limits of the comparison

- Both builds had their compiler profiles, and those of the earlier comparison had none. The two ratios therefore do not isolate the gain of the changes between them.
- The new version was 3 to 16% slower in its 25 s than in its warm-up. Neither side reached a steady state of rewrites or compactions.
- The new store was loaded in bulk, which gave it 173 replicas per reactor instead of 144.
- The old store was loaded with 4,096 MiB per node, and then kept 3.3 GB of files that probably stem from that. Its disk ratios of 2.19 to 2.40 are not representative.

## Open

- The new store's disk use follows its delta files: 2.2, 4.6 and 2.8 GB after the three runs, beside 7.3 GB of bases and 0.7 GB of log.
- With half of the memory, 3 of the 8 cores were idle, and the ratio is below the earlier 1.95. The machine and the duration differ; the cause was not examined.
- The bulk load kept only 2.1 of the 8 server cores busy. What it waited for was not measured.
