# Partial checkpoints

## Problem

Six nodes of three cores ran the standard workload on 40M edges at 1M operations/s. That changes
4.7 MB of links a second. The log wrote 126 MB/s, checkpoints 248 and compactions 127, and the last two
took 9% of the cores, in bursts of up to 15% because all reactors reached their log limit together.
The figures are from each thread's `io` and `schedstat` files in `/proc`.

One end of each new edge is uniformly random, and removals pick random blocks of hubs. So the few
seconds of log that a restart can replay dirty about half of a node's bytes, and a checkpoint rewrote
them all. The share approaches the whole store as the lists grow. The unexplained 270 MB/s between
checkpoints in `tail-latency.md` were the log plus compactions, which the pauses had spread out.

## Options

Only the last was built. The others were estimated from the costs in `storage-engine.md`.

| Option | Estimate |
|---|---|
| Stagger and pace the same work | No burst, but 9% of the CPU for good, and more as lists grow |
| Checkpoint less often | Replay runs at no more than 8 times real time, so 5 s of restart allow little |
| A merge operand for each changed key in each checkpoint | A tenth of the bytes but half the CPU, because RocksDB's cost is per key. A cold read would visit every run, which slows the restart. |
| **Append the changed bytes to a file, and write back a sixteenth of the dirty keys** | A value absorbs 16 checkpoints' changes. The file needs no sort, index or compaction. |

## Design

- The cache's only edit is a splice. It records each one, about 36 bytes for an add with its key.
- Keys are divided by hash into 16 partitions. Writing one back drops its changes from the file, so
  no value needs a version, and the file holds half a cycle on average.
- The engine holds the list of the file's extents with their checksums, so a checkpoint still commits
  with one ingestion.
- State machines' outcome tables go to the same file. The next checkpoint replaces them.
- A restart sorts each file into one table of merge operands. Scans and snapshots
  [merge the cache with the engine](merged-scans.md).
- If one interval fills the dirty share of the cache, checkpoints are full and nothing is recorded.
- Each checkpoint draws its log limit at random. Checkpoints and compactions that nobody waits for
  start at a fifteenth of a core, and rise to a third with their backlog.

## Results

On a quiet guest, 40M edges at 1.3M operations/s for 38 s right after the load, alternately. Both rows
are commit 80182f2. For the first, its constants were edited back to full checkpoints after 44 MiB of
log, the fixed pace, 16 runs and 150% amplification. Its first run had 10% steal time.

| Variant | p99, ms | Checkpoints and compactions, cores | Their MB/s | Directory of a node, GiB |
|---|--:|--:|--:|--:|
| Full checkpoints | 1,294; 1,425; 5,571 | 2.8; 2.1; 1.8 | 355; 445; 448 | 3.8; 4.0; 3.5 |
| **Partial checkpoints** | 15.9; 14.2; 12.8 | 0.92; 0.84; 0.89 | 256; 257; 263 | 2.3; 2.3; 2.3 |

Each run of the first row had a stall of seconds, probably of the host's disk. Outside the stalls, the
seconds of its two quiet runs had a p99 of 9 to 35 ms, against mostly 8 to 14 ms.

The steps one by one, on the development guest, one run of 35 to 60 s each right after the load. Its
latencies were too noisy to compare.

| Step | Operations/s | Checkpoints, cores | MB/s | Compactions, cores | MB/s |
|---|--:|--:|--:|--:|--:|
| Before | 1M | 0.71 | 248 | 0.85 | 127 |
| Partial, staggered checkpoints, and two paces | 1M | 0.44 | 139 | 0.85 | 137 |
| Full compaction at 100% amplification, for the space | 1.2M | 0.50 | 178 | 1.13 | 183 |
| A pace that follows the backlog | 1.2M | 0.56 | 176 | 1.10 | 140 |
| **36 runs instead of 16** | 1.2M | 0.55 | 171 | 0.69 | 72 |

- Partial checkpoints alone did not reduce compaction. Their files are small and disjoint, so 16 of
  them arrive sooner, and merging them frees nothing.
- The slower pace alone gained no CPU: the backlog grew until the pace was high again.
- Part of the last gain is only deferred work. That run ended with 2.1 GB of tables instead of 1.4.
- In a run of 180 s on three nodes of one core, with the second row's code, checkpoints settled at 1.3%
  of the CPU and compactions at 2.4%.
- An estimated 40% of the checkpoints' bytes are outcome tables, which are half empty and are saved
  whole. Saving only their used slots was not tried.

## The restart

Each row is `run_failover.py --scenario restart` on a busy development guest, right after the load.

| Version | Load/s | Serves after |
|---|--:|--:|
| 17 direct files for each reactor, up to four times the log limit | 960,000 | 11.3 s |
| One direct file, up to twice the log limit | 600,000 | 12.4 s; a second restart 4.9 s |
| **The file uses the page cache and survives the restart; released log segments are skipped** | 600,000 | 3.6 s; a second restart 3.6 s |

The guess was that sorting would dominate. It takes 0.8 s. Reading 1.2 GB directly took 2.4 s, and
deleting the files 2.7 s on a file system mounted with `discard`. The changes of the last row were not
measured separately. Compactions and deletions now also wait for 8 s after a start.
With that and 36 runs, three consecutive restarts at 720,000 operations/s took 5.8, 4.2 and 4.4 s while
the machine compiled. Later, with a wait that ends early if commits are blocked, they took 4.6, 3.4 and 3.4 s.

Files that were overwritten in place each kept their greatest size, 853 MB for a node with 690 MB of
data. One file with first-fit allocation in 256 KiB parts takes 184 MB under the standard workload.
