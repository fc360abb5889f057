# The network benchmark

## Problem

The main number uses 64 pipelined connections on loopback. Applications use pools of unpipelined
connections, in three zones, on machines that stall. No script measured those, so no change could be
timed against them. `benchmarks/run_network.py` does.

## Delay between zones

The test machines' kernels have no netem.

| Option | Result |
|---|---|
| A TCP proxy | Not built. It acknowledges at once, and the transport paced itself by the kernel's round-trip estimate, so it would have behaved as on loopback. |
| A delay inside the server | Not built. It cannot measure release 0.1. |
| A namespace per zone, and a relay between their TUN devices | Chosen. With 1 ms set, the probe measured 1.47 and 1.54 ms under load; with 2 ms, 2.48 and 2.54 ms. |

The excess is not divided between the relay and the Python probe; both share the driver's CPUs.

The first probe chose its vertices after the load's start time was fixed, and ran for its duration
however late it began. It once reported a page p99 of 3.3 ms beside a load whose median was 17 ms.
Vertices are now chosen first and a late probe fails; the same run then gave 16.8 ms.

## Valkey behind a pool

A pool cannot put several writes into one transaction. The guess that the best pipelined setting
(2 shards on 3 cores, waiting for both replicas) would still be best was wrong. Saturation in
operations/s, at scale 0.02, one run of 3 s each:

| Shards on 3 cores | Both replicas sync | The primary and one replica sync |
|--:|--:|--:|
| 2 | 32,000 | 49,400 |
| 3 | 48,000 | 54,700 (chosen) |
| 6 | 41,700 | 46,600 |

On a busier machine, `WAITAOF` timeouts of 1, 5, 20, 100 and 1,000 ms gave 16,700, 18,100, 22,100,
19,800 and 17,400 with 2 shards. The default is 5 ms, because a write can wait for a whole timeout.

## Baselines

One run each, so small differences mean nothing. The machine has 8 virtual AMD EPYC CPUs; steal time
was under 0.5%, and no answer was wrong. `pooled` ran for 5 s and `slow-node` for 16 s.

```sh
benchmarks/run_network.py --scale 0.1 --nodes 3 --cores-per-node 1 --warmup 3 --duration 8 \
  --mode MODE --server-binary FILE
```

| Mode | Figure | Release 0.1 | `4e40602` |
|---|---|--:|--:|
| `pooled` | Operations/s per core within 20 ms | 38,100 | 33,600 |
| | At saturation | 52,700 | 47,400 |
| `zones`, 1 ms | Offered operations/s | 268,000 | 247,000 |
| | Worst p99, ms | 34 | 41 |
| | The same in an earlier run, at 254,000 and 324,000 | 29 | 24 |
| | Median add; page on its own connection, in R | 12.2; 5.4 | 13.6; 6.0 |
| `zones`, 2 ms | Offered operations/s | 228,000 | 223,000 |
| | Worst p99, ms | 29 | 36 |
| | Median add; page on its own connection, in R | 9.5; 4.2 | 9.9; 4.7 |
| `slow-node` | p99 before the fault; in the last quarter, ms | 8; 28 | 10; 28 |
| | Leaders that it keeps | 3 of 3 | 3 of 3 |
| `server-cpu` | Cores of 3, at 16,667 operations/s | 2.02 | 1.98 |
| `peer-bytes` | Bytes; messages per operation | 647; 3.9 | 335; 1.6 |
| `hot-hub` | Worst p99 at 83,000 pages and 1,340 adds a second, ms | 12 | 14 |

| Pooled clients of | Operations/s per core within 20 ms | At saturation |
|---|--:|--:|
| Valkey 9 | 9,500 | 20,100 |
| The bare server | 69,500 | 104,700 |

The bare server's rates are lower bounds: at saturation the driver used 4.4 of its 5 CPUs.
