# The main job on 24 machines

## Questions

These were written before each cluster started. One machine cannot answer them: it has a sixth of the cores, one disk
and no network between its nodes.

1. `36f6e7a` failed 57% of 2.4M operations/s on 24 machines of 8 cores at 41 bytes of memory per edge, and 30% of 1M/s after the
   loss of a zone. With the slice store, link pacing and admission by destination, on the same 960M edges: does the peak
   complete, what saturates first, and what does the loss of a zone cost?
2. With bulk import and later refusals: do 2B edges load in 5 minutes, do under 0.1% of the peak and the hot hub fail for 10 minutes
   and after the loss of a zone, and is `verify` clean afterwards?

## Method

24 servers of 8 AMD EPYC vCPUs in three zones, and 18 clients of 3. Each client had 32 pipelined connections to the eight servers of a
zone, and sent every millisecond. The builds had no compiler profile. `docs/benchmarking.md` has the commands.

The machines are shared, and their processors differ by up to 2 times. Their network is tunneled, which took 1.4 to 1.8 cores of each
server. About once a minute some machine lost 3.5 to 5 of its cores to other guests, for 2 to 30 s. R is the median round trip of a bare
TCP probe beside the load. Each row is **one run**.

## First run: `8b0d120`

The graph was `--deployment --scale 6 --seed 4407 --hub-followers 5000000`: 965M edges in 1,350 shards. It was loaded with 16,000 MiB per
node, and served after a restart with 1,568 MiB, which is 41 bytes per edge. No answer was wrong. `verify` was not run.

| Phase | Result | `36f6e7a` | Limit | R, ms | Median server's cores: server; others; stolen; idle |
|---|---|---|---|--:|---|
| Ordinary load | Half of the clients finished at 245 s, 90% and the last at 255 s | 421 s | 38 s: 108 B per edge at 115 MB/s per machine | | 3.6; 1.2; 0.4; 2.6 |
| 600,000/s, 20 s, just after the restart | 0.78% failed; add p50 81 ms | 94 ms | 4.5 R: 25 ms | 5.5 | 2.2; 1.4; 0.9; 3.1 |
| 2.4M/s and the hot hub, 45 s | 0.48% failed; 147 ms | **57% failed** | 36 ms | 7.9 | 3.1; 1.6; 0.4; 2.5 |
| The same, 40 s | 0.02% failed; 123 ms, p99 639 | | 30 ms | 6.6 | 3.1; 1.7; 0.2; 2.6 |
| 2.4M/s, a zone killed for 45 s | **13% failed** until 10 s after its return; 250 ms | 30% failed at 1M/s | None | | 3.5; 1.8; 0.3; 2.2, over the whole run of 110 s |

Storage no longer matters without faults: the median server did no loads. Its reactors were idle for 52% of the time, and
waited for a core for 14%.

| Mean ms at 2.4M/s, 40 s | Typical read | Slowest 1% | Typical write | Slowest 1% |
|---|--:|--:|--:|--:|
| `socket`, `ordering`, `queue`, `send` and others | 3.7 | 15.5 | 3.6 | 12.8 |
| `hop`, `second_hop` | 20.3 | 28.9 | 29.6 | 35.7 |
| `confirmation`, `replication` | 3.0 | 4.6 | 29.2 | 33.9 |
| `log` | | | 3.1 | 3.7 |
| `stall` | 0.6 | 7.0 | 3.4 | 16.5 |
| `earlier_replies` | 81.6 | 256.2 | 43.1 | 210.8 |
| Sum | 109 | 312 | 112 | 313 |
| At the driver | 122 | 1,289 | 123 | 1,289 |

The nodes' slowest 1% lay between 267 and 357 ms, so the rest of the driver's tail arose outside the servers, in the clients' machines
or their network.

### Why

1. **Every failure but four was a refusal.** Admission by destination refused a load that the cluster could carry: its thresholds of
   30 to 250 ms are this network's normal latencies. Without it, no request failed while the zone was down.
2. **Windows bound the throughput next.** 4,200 operations/s on a connection fill its window of 1,024 at a latency of 245 ms.
3. **The slowest machine sets the median.** A write needs five round trips with the client's, and a reply waits for all earlier writes of its
   connection, which sends 700 a second. So the typical request takes about as long as the slowest write in twenty, and one write in twelve
   has a leader on any given machine. A page on a connection of its own took 3.3 to 3.7 R.
4. A machine that lost five cores was found slow after 5 to 6 s, and had lost its leaders 4 to 6 s later. Meanwhile 3 to 4% failed.

### Variants

These ran for 10 to 12 s each at 2.4M/s, with 3,258 MiB per node and no hot hub. The noise of the machines exceeds most differences.

| Variant | Add p50, ms | Failed, % |
|---|---|---|
| Pinned reactors | 110; 90 | 3.0 (a slow machine); 0 |
| Unpinned, as are the next rows | 86; 82 | 0.7; 0 |
| 0.4 times the links' intervals | 102; 101 | 0; 0 |
| Twice the intervals | 103; 92 | 0.01; 0.5 |
| Iterations of 1.5 ms while a batch waits | 96; 100 | 0.14; 0.02 |
| No shorter interval for Raft messages | 88; 127 | 0; 0.02 |
| No admission by destination, and twice the windows | 104; 95 | 0.04; 0.9 (a slow machine) |
| That with CUBIC instead of BBR; with five reactors | 111; 207 | 1.3; 3.0 (a slow machine). Their second runs missed the start time. |
| A zone down: unpinned; pinned | 252; 164 | 3.5; 0.4 |
| A zone down, no admission by destination: default windows; twice those | 250; 178 | **0; 0** |

Shorter intervals raised R from 5 to 8 ms, by half as many batches again, and gained nothing. The pacing and pinning stayed as they were.
