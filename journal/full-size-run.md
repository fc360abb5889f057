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

## Second run: `8dbe40d2`

The graph was `--deployment --scale 12.5 --seed 7719 --hub-followers 60000000`: 2.06B edges in about 1,760 shards. The nodes had 3,356 MiB, which is 41 bytes
per edge, also during the load. The hot hub received 100,000 pages and 833 adds a second beside each run; the table is of the standard workload. **The load and `verify` met
their targets. The failure rate and the median did not.** None of over 450M checked answers was wrong.

| Phase | Result | Target | Limit | R, ms | Median server's cores: server; others; stolen; idle |
|---|---|---|---|--:|---|
| Bulk load | Half of the clients finished at 138 s, 90% at 139 s, and the types opened at 150 s | 300 s | 81 s: 108 B per edge at 115 MB/s per machine | | 2.8; 1.0; 0.3; 3.9, while rows were sent |
| 2.4M/s, 30 s, right after it; four machines lost 3 to 5 cores | 9.6% failed; add p50 246 ms | | | 8.6 | 2.9; 1.6; 0.4; 2.6 |
| 2.4M/s, 40 s | 0.73% failed; 158 ms | | | 8.7 | |
| **2.4M/s, 10 minutes**, a minute after a restart | **1.6% failed**; 126 ms, or **15.7 R** | 0.1%; 6 R | 4.5 R: 36 ms | 8.0 | 3.1; 1.6; 0.3; 2.6 |
| **A zone killed for 75 s** | 27% failed for 10 s; **2.8% from 15 s on**; 15% for 15 s after its return; 690 ms over the whole run | 0.1% | None | 6.5 | 4.1; 2.1; 0.1; 1.6, while it was down |
| `verify` afterwards | No inconsistency, in 125 s | Clean | | | |

The load's clients generated and sorted for 35 s, waited 14 s for the splits, and sent for 85 to 90 s. The servers then wrote 486 MB/s each and
sent 83 MB/s, with reactors that were idle for two thirds of the time. It installed 6 snapshots; the ordinary load had needed 1,327. The types opened 11 s after the last row.
Per core of all 42 machines, that is 56,000 edges/s.

| Mean ms over the 10 minutes | Typical read | Slowest 1% | Typical write | Slowest 1% |
|---|--:|--:|--:|--:|
| `socket`, `ordering`, `queue`, `send` and others | 4.0 | 108 | 3.7 | 44 |
| `hop`, `second_hop` | 20.4 | 40 | 29.2 | 37 |
| `confirmation`, `replication` | 3.3 | 6 | 30.0 | 29 |
| `log` | | | 2.6 | 3 |
| `stall` | 0.8 | 20 | 3.6 | 23 |
| `earlier_replies` | 82.2 | 880 | 44.0 | 880 |
| Sum | 111 | 1,054 | 113 | 1,015 |
| At the driver | 124 | 1,082 | 125 | 1,055 |

The reactors computed for 34 to 56% of the time, sent for 3%, and were idle for 38 to 61%. The slowest 1% of the median node's
clients took 0.8 s, and those of the last two nodes 1.6 and 1.7 s. Those two machines had lost the most CPU time.

### What stands in the way

1. **Starved machines keep their clients.** Seven machines lost over 2.3 cores for 30 s or more, and one lost 4 to 5 for over three minutes.
   A node needs 4.7 with its tunnel. The detector took their leaders away, 12 times, but the worst one still refused 15,000 operations/s
   of its own clients, against about 1,100 on the others. Fifteen of the sixty 10 s intervals stayed under 0.1%.
   Such a node should send its clients elsewhere, or serve them before its followers.
2. **Without a zone the working set exceeds the caches.** The survivors did 10,600 loads a second each, where they had done 39, and their reactors
   waited for a core for 22 to 43% of the time. In the first run, with twice the memory per edge, no hot hub and no admission by destination, the same rate had completed.
   **The hot hub fared worse:** 25% of its pages failed, at a median of 4.7 s, against 0.85% and 69 ms without the fault. The slowest requests waited in
   `ordering`, so its pages and adds probably take turns again once a write is slower than the interval between a connection's adds.
3. **The zone's return moved replicas.** It had been absent for longer than `--dead-node-timeout-ms`. 281 repairs and 290 balancing moves followed.
   Probably the first nodes to return received the replicas of those that were seconds behind; that was not confirmed.
4. **The median** is that of the first run, for its third reason. A page on a connection of its own took 4.1 R.
5. **A bulk load makes healthy nodes slow.** Their log syncs took 100 to 280 ms behind the writes of bases. After 17 verdicts the nodes led 0 to 130 shards each.

Refusing only on connections whose last reply was over 1 s late, with three times the windows, made no clear difference: 0.08 and 0.12% failed in 20 s,
against 0.22 and 0% without it. It was not kept.
