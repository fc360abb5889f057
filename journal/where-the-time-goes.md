# Where the time goes in the deployment benchmark

## After link pacing, overlapping syncs and blind apply

This is `8de4bd9` before its last change to the second hop, without the compiler profile and before admission by destination. It is
**not full size**: 14.4M edges on three nodes of one core and 184 MiB, on a disk and a 32-vCPU AMD EPYC virtual machine that
compilers and other tests kept busy. An attempt with four nodes of two cores on an idle machine ran out of time during the import.

```sh
benchmarks/run_deployment.py --nodes 3 --cores-per-node 1 --size 0.09 --seed 5227 --mode rate \
  --rate-per-core 20000 --warmup 8 --duration 30
```

The best of six runs:

```text
Mean ms               reads    reads       reads      writes   writes      writes
                 fastest 1%  typical  slowest 1%  fastest 1%  typical  slowest 1%
socket                 0.06     0.34        0.96        0.11     0.31        0.97
admission                 -        -           -           -        -           -
ordering                  -        -           -           -        -           -
routing                   -        -           -           -        -        0.01
hop                    0.14     0.84        1.81        0.17     0.66        1.97
second_hop                -        -           -        0.21     0.52        1.53
queue                  0.02     0.11        0.21        0.07     0.33        0.97
confirmation           0.06     0.28        0.59           -        -           -
conflict                  -        -           -           -        -           -
log                       -        -           -        2.00     3.00        5.26
replication               -        -           -        0.51     1.37        3.61
load                      -     0.20        0.42        0.04     0.25        2.22
apply                     -        -           -           -        -        0.22
stall                     -        -        0.12           -        -        0.60
earlier_replies           -     0.81       10.97        0.01     0.06        1.28
send                   0.02     0.15        0.50        0.05     0.13        0.51
Sum                    0.31     2.72       15.58        3.16     6.64       19.15
At the driver          0.48     3.11       15.93        3.33     6.76       19.60
Explained, %             65       88          98          95       98          98

% of reactor time  computing  sending  disk  background  idle  preempted  other threads  typical ms  slowest 1% ms           mostly
127.0.0.1:15502           63       19     9           0     8         13             14        3.28          16.22  earlier_replies
127.0.0.1:15500           66       20     9           0     5         18             18        3.59          16.57  earlier_replies
127.0.0.1:15501           66       20    10           0     5         17             18        3.47          16.80  earlier_replies
```

| | Measured | Limit | How the limit was counted |
|---|---|---|---|
| Typical read | 3.1 ms | 0.03 to 0.16 ms | Four hops of 8 µs to a spinning thread, or 39 µs to a sleeping one |
| Typical write | 6.8 ms | 0.45 to 0.75 ms | Nine such hops, and two syncs of 0.19 ms on the idle disk |
| CPU per operation | 47 µs | About 5 µs | An estimate for full batches and resident lists. This rate is below saturation, where batches are small. |

The limits are from an earlier review of `36f6e7a`, and were not measured again. The load is steady, so there are no phases,
and the three nodes' tails differ by under 4%.

## Reading

1. **A slow read is a read behind a write.** 11 of its 15.6 ms are `earlier_replies`, so the write path decides both tails.
2. **A write waits mostly for its two syncs,** of 1.5 ms each. Even the fastest 1% take 1 ms each, five times the idle disk's time.
   The stage includes the hand-over to the log's thread and back, on the reactor's own core.
3. The hops, with replication and sockets, take 2.9 ms of a write. Reactors are 92 to 95% busy and lose 13 to 18% to other threads.
4. Loads take 0.25 ms of the typical write and 2.2 ms of the slowest. `apply` no longer matters.

## How much the traces explain

| Run | Worst p99, ms | Typical read, % | Slowest reads, % | Typical write, % | Slowest writes, % | Longest stage of the slowest writes |
|--:|--:|--:|--:|--:|--:|---|
| 1 | 17 | 88 | 98 | 98 | 98 | `log` |
| 2 | 35 | 89 | 99 | 92 | 99 | `stall` |
| 3 | 58 | 94 | 99 | 98 | 98 | `stall` |
| 4 | 43 | 94 | 97 | 98 | 99 | `log` |
| 5 | 283 | 97 | 97 | 99 | 100 | `earlier_replies`, then `stall` |
| 6 | 762 | 96 | 96 | 93 | 102 | `admission`, then `earlier_replies` and `stall` |

Runs 4 to 6 took 25 s and interpolated within bands, and `perf` ran during the last. 0.3 to 1 ms of a typical read is unexplained. The driver's own
0.1 to 0.4 ms is part of that, so the share falls with the latency: it was 55% at 1.1 ms, in a cached run whose driver shared the
servers' cores. The cause of the stalls in the later runs was not examined.
