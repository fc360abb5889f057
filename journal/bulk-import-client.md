# The client's side of bulk import

## Problem

An ordinary import costs 10 to 32 µs of server CPU for each edge. The target for a bulk import is 4 µs with the client's
share included, so the client should stay near 1 µs. It must still keep the version of a repeated edge that an ordinary import
keeps, hold its memory within a limit, and keep 24 leaders busy from 18 processes while single servers stall.

## Design

| Step | Choice | Rejected, without a prototype |
|---|---|---|
| Parse | Threads parse a mebibyte each as if it started at a row, and one thread replays the results in order. A block that continues a quoted field is parsed again. Both modes use this. | A second, fast parser for plain files: every check would exist twice. |
| Sort | Append to 256 buckets by source hash, in input order, so no record needs a sequence number. Sort each bucket with Boost's branchless pdqsort, deduplicate, and distribute the result by target. Only an oversized forward bucket needs a merge, since servers accept reverse rows in any order. | One external merge sort: sending in any order of ranges would take a small read from every run for each batch. |
| Encode | Store the finished batches before sending any. Sorting takes a tenth of a load, so overlapping it gains little, and the sample and the fingerprint need the whole input anyway. | Sending during the sort. |
| Send | 256 streams of equal length, each with at most one batch in flight, and at most twice its even share of the batches for each node. | A random order: processes would fill a slice at different times, and it would be rewritten for each. One stream for each bucket: all processes would send a hub to one shard at once. |

A repeated command must send the same rows, or forward links would stay without reverse ones. Two things could break that:
other input, and rows without a time. So each process registers an order-dependent fingerprint, and the default time is the run's start.

`--partition` can mean that all processes read one input, or that each has its own. Guessing wrongly would lose rows.
The first is the default, as for `restore`. All processes then register one fingerprint, so different files are refused, with a
message that names `--separate-inputs`. A shared input is divided by the low bits of the source's hash, which keeps all rows of
an edge in one process, and lets partition 0 sample the whole key space.

## Measurements

The deployment graph, on two CPUs of a machine with a load average near 65, shared with three nodes. CPU times are from
`getrusage`; wall times there say little. The build had no compiler profile.

| Client | Edges | CPU for each edge | Peak resident memory |
|---|--:|--:|--:|
| `generate --load --bulk`, one run each | 20M; 8M | 0.52; 0.45 µs | 1,266 MiB before the fix below; 411 MiB |
| `import --bulk --memory-mib 128` of CSV, one run | 18M | 0.58 µs | 103 MiB |

The servers took 4.7 to 5.3 µs in these runs, so they set the rate.

| Parsing alone, CPU seconds of three alternating runs | 18M rows with numeric times | 2M rows with dates |
|---|---|---|
| One thread, in the previous release build with its profile | 1.9, 2.3, 1.6 | 0.85, 0.69, 0.66 |
| A new thread for each block | 3.3, 3.7, 3.6 | 0.72, 0.78, 0.90 |
| A pool of threads | 2.7, 3.2, 2.4 | 0.74, 0.88, 0.83 |

The first row is from an earlier series than the others. The pool saves two thirds of the system time. With dates, it took 0.4 to 0.5 s
on the two CPUs, against 0.6 to 0.8 s for one thread. With numeric times it was no faster there (2.1 to 2.9 s against 1.5 to 2.2 s),
while other jobs ran on the same CPUs. Its gain on idle cores was not measured.

Three processes loaded 3.6M edges into five nodes while random nodes were killed or paused, and random processes were killed
and repeated. In each of three runs, with 6 to 10 faults, `verify` and the benchmark's checks found exactly the generated graph.

## What failed

- **The memory limit was exceeded.** With `--memory-mib 512`, the process reached 631 MiB. The allocator kept the blocks of the
  reading thread in that thread's arena, while the sorting threads allocated new ones. A free list of blocks gave 446 MiB, and
  reduced the peak without a limit from 1,278 to 940 MiB.
- **The sample of a large load was refused,** because a command has at most 2 MiB. No test had more than 40M edges. One partition
  among 500 has the largest sample with little data, and is now a test.
- `EDGE.ROUTES` names only the first leader of a hub, and a third of all rows belong to hubs. Their batches therefore enter at any node, and take
  one more hop. Routes by key would save about an eighth of the bytes that a server receives, by calculation.
