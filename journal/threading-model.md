# Threading model

## Problem

The goal of 100,000 operations/s per core leaves 10 µs for an operation. Most operations cross to
another node and back, and one small loopback message costs about 30 µs of CPU when it travels alone
(table 1). So the number of sends and thread wake-ups decides the result, not the cost of a message.

Each shard belongs to one reactor thread. The open questions were how messages reach the right
reactor of another node, and whether a reactor should wait in order to build larger batches.

## Measurement

`build/src/rpc/rpc_benchmark` runs 6 nodes of 3 reactors in one process, on loopback sockets. Each
reactor sends 40-byte requests to random reactors of other nodes, which answer with 40 to 900 bytes.
`--work-ns` spins in the request handler, and that time is subtracted from the CPU per message. Runs
lasted 1 s and alternated between the variants. The machine was a 32-vCPU AMD EPYC guest that other
work kept at a load average of 16 to 18, so the p99 values are noisy. Ranges cover three runs.

## Connections

- **Per node:** each reactor has one connection to each peer node. The receiving reactor passes two
  thirds of the messages to its siblings. A flush makes up to 5 sends.
- **Per pair:** each reactor has a connection to each remote reactor. Nothing is passed on, and a
  flush makes up to 15 sends. See `experiments/connection-per-reactor-pair.patch`.

Table 1.

| Load | Variant | Requests/s per reactor | CPU per message, µs | Messages per send | p50, µs | p99, ms |
|---|---|--:|--:|--:|--:|--:|
| `--outstanding 1` | Per node | 5.8k–6.1k | 35–37 | 1.1 | 152–159 | 0.49–0.57 |
| | Per pair | 8.2k–8.5k | 29–30 | 1.0 | 106–109 | 0.42–0.45 |
| `--outstanding 128 --work-ns 5000` | Per node | 120k–121k | 1.61–1.64 | 10–11 | 1,027–1,072 | 2.1–2.6 |
| | Per pair | 107k–109k | 2.09–2.16 | 6.6–6.7 | 1,138–1,161 | 2.1–2.2 |
| `--outstanding 1024` | Per node | 1.04M–1.09M | 0.45–0.47 | 62–81 | 717–853 | 3.1–4.7 |
| | Per pair | 1.04M–1.35M | 0.37–0.48 | 45–56 | 726–812 | 1.5–5.4 |

**Chosen: per node.** The middle load resembles the standard workload, and there it needs 24% less
CPU per message. Its sends per flush also do not grow with the peers' reactor count. The price is
50 µs on an unloaded round trip, for waking the sibling. A third of the sockets did not give batches
of three times the size, only 1.6 times: fewer sends shorten the iteration, which shrinks the batch.

The first plan was a section for each destination reactor within a batch. It was not built: joining
the sections copies every message, and the sender must know the peer's reactor count before it has
connected. Now messages are built in the send buffer, and the receiver copies those of its siblings
into one batch for each, which all peers and the local senders share.

Reading such a batch was the top entry of the profile (7.6%): its lines are in another core's cache,
and each header locates the next one. Prefetching 1.5 KiB ahead lowered the CPU per message from
413, 411 and 372 ns to 354, 353 and 298 ns (`--nodes 2 --outstanding 1024`).

## Waiting for larger batches

A reactor flushes once per iteration, so batches grow by themselves as it nears saturation. Below
saturation it spends its spare time on small sends. Two ways of waiting were tried.

**A minimum flush interval**, as a token bucket with a burst of 8 flushes
(`experiments/minimum-flush-interval.patch`), at `--rate 60000 --work-ns 5000`:

| Interval, µs | Cores per node | Messages per send | p50, µs | p99, ms |
|--:|--:|--:|--:|--:|
| 0 | 2.79–2.85 | 3.9 | 420–433 | 2.3–5.9 |
| 200 | 2.66–2.75 | 5.3–5.7 | 491–594 | 3.2–4.4 |
| 500 | 2.29–2.36 | 12.1–12.2 | 811–822 | 3.4–5.5 |

A third of the sends saved only 18% of the CPU, probably because the reactors then sleep and wake
more often. The latency doubled.

**A minimum iteration time** after any iteration with at least 6 events, spent in a sleep that no
event interrupts (`experiments/minimum-iteration-time.patch`). Requests/s per reactor with
`--work-ns 5000`, one run each:

| Minimum, µs | `--outstanding 16` | `--outstanding 128` |
|--:|--:|--:|
| 0 | 48k | 117k |
| 200 | 28k | 113k |
| 450 | 19k | 87k |

Its open-loop runs were disturbed by other load and showed no consistent gain.

**Chosen: no waiting.** Neither can help a saturated reactor, whose iterations already exceed these
intervals, and both slow down clients that keep few requests in flight. CPU use below saturation
therefore overstates the cost of an operation: the same reactors that use 93% of a core at 60,000
requests/s reach 120,000. Reconsider if reactors turn out to starve the log thread of CPU.

On a slow network this choice failed, and sends are now paced by the round trip; see `scaling.md`.

## The event loop

Asio's `poll()` runs until no handler is ready, so a socket that stays readable would postpone the
flush forever. Its handlers therefore only mark a socket as ready; the reactor then reads each
marked socket once. Asio never holds a caller's buffer, so a stream can be destroyed at any time.

TLS calls OpenSSL directly on the socket. `asio::ssl::stream` returns one record per read, which
would cap a connection at 16 KiB per iteration, and its internal timers are bound to one
`io_context`, while streams move between reactors.

Timers are an intrusive tree. The kernel timer is set only before sleeping, and only if the earliest
deadline precedes the armed one. `post()` makes a system call only if the target sleeps.
