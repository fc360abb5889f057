# Refusals as the last resort

This revises [admission-by-destination.md](admission-by-destination.md), [admission-by-cost.md](admission-by-cost.md) and
[slow-nodes.md](slow-nodes.md), which were measured on the previous storage engine.

## Problem

On 24 shared machines at 2.4M operations/s (8b0d120), 0.02 to 3% of the commands failed, and 13% while a zone was down. Every failure was
`OVERLOADED`, and the survivors were 25 to 40% idle. With the limiter disabled, two runs without a zone had no failure.

`run_deployment.py --mode steal` reproduces this on one machine, by pausing the nodes at random. There were three causes:

1. **One stall looked like overload.** A connection lagged after five new maxima of its backlog since its last reply within 30 ms. Where no reply is
   that fast, maxima from unrelated stalls added up, and the threshold of 150 ms was the usual latency.
2. **Refusals kept each other going.** The state lasted while anything was refused, and some destination was always 3 to 50 ms above its own
   baseline. In the run below they continued for 24 s after one stall.
3. **A full window did the same.** Once backlogged, a connection refused whenever its window or memory was full, even for a moment, and that
   renewed the state.

These are the probable explanation of the refusals near saturation in [client-read-pacing.md](client-read-pacing.md), where one stall
leaves a backlog that drains slowly. That comparison was not repeated.

## Design

A refusal is a failure, and a wait below the timeout is not. So a refusal must prevent a timeout, and must stop without anything having to
improve.

| Rule | Why it holds |
|---|---|
| A connection lags once its backlog has kept growing, without halving, and two steps of that were late: by 100 times the usual age of a request, but from 0.3 to 1.5 s. | A stall or a failover makes one step, and its backlog then shrinks. |
| A leader is first limited only while a connection lags, and only from 100 ms beyond twice the usual age at the slowest node. | Refusals for one leader cannot start those for another. |
| A full window refuses a command only if it has waited 200 ms, or the socket is blocked. | Once the cluster can carry the load, no command waits that long. |
| A leader refuses an edge write that has waited 250 ms for its disk. The router resends it unless it sheds load. | On the slice store only `Begin` reads, and nothing is proposed before. So the queue of a late onset can be discarded, as old reads already were. |
| While a connection falls behind, two consecutive seconds name a slow node, and it transfers all leaders at once. | The routers resend its queue to the new leaders about when refusals would begin on shared machines. Without suffering clients the detector is as before. |

## Each change by itself

Four nodes of one core with 16M edges in 154 MiB each, at 100,000 operations/s, which is about 28% of saturation. One run each, on a
machine with a load average of 10 to 100. No checked answer was wrong. `verify` ran once, after `slow-reads` with all the rules, and was clean.

| `steal`, second of the fault | 4 | 6 | 8 | 10 | 12 | 16 | 20 | 24 | 28 | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8b0d120: refused | 0 | 8 | 7,497 | 2,231 | 5,032 | 1,510 | 1,801 | 39 | 462 | 1.26% |
| Successes' p99, ms | 126 | 770 | 1,163 | 1,294 | 1,425 | 414 | 219 | 176 | 234 | |
| A stricter sign and the second rule: refused | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Successes' p99, ms | 104 | 573 | 770 | 918 | 811 | 307 | 199 | 164 | 211 | |

The pauses have the same seeds. The stricter sign was then a second of growth and a backlog that took a second to answer.

Five later runs with all the rules failed 0, 0.014, 4.8, 4.9 and 5.5%, and three without the urgent verdict 0, 0.8 and 11%. Earlier runs had
grown the data, so an operation needed 0.21 to 0.26 loads instead of 0.13, and the machine's load average was 55 to 85. The refusals all came with replies
that were about 2 s late or more, so the node that lost half of its time was really overloaded. These runs show neither a gain nor a cost of the urgent verdict.
Up to 487 commands of a run also timed out, and in two runs some connections were closed. In one, a few connections waited for 3.9 s while the others
flowed; why they got so little of the scarce request memory was not examined.

| `slow-reads` (500 reads/s, an eighth of the demand), second | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8b0d120: successes' p99, ms | 467 | 1,360 | 795 | 22 | 135 | 50 | 28 | 110 | 77,326 |
| The stricter sign alone | 4,456 | 4,391 | 3,605 | 2,523 | 1,524 | 463 | 50 | 19 | 126,320, and closed connections |
| With refusable writes | 1,131 | 836 | 283 | 283 | 279 | 254 | 131 | 9 | 97,683 |
| With a fixed 1.5 s and the urgent verdict | 3,015 | 3,047 | 2,097 | 1,114 | 162 | 14 | 11 | 14 | 0 |
| With the scaled limit (chosen) | 836 | 283 | 266 | 10 | 10 | 11 | 13 | 17 | 55,376 |
| The same again | 844 | 311 | 18 | 15 | 13 | 12 | 17 | 11 | 34,481 |

| `slow-cpu` | Named after | No leader after | Failed | p99 afterwards, ms |
|---|--:|--:|--:|--:|
| The stricter sign and refusable writes | 5 s | 9 s | 132,748 | 56 to 141 |
| With a fixed 1.5 s and the urgent verdict | 4 s | 5 s | 31,473 | 45 to 85 |
| With the scaled limit | 2 s | | 30,765 | 40 to 72 |

Three runs of `absent-node` with all the rules had no refusal.

Goodput in thousands a second, with the fixed 1.5 s unless noted, on three nodes of one core with 8M edges in 128 MiB each, for 4 or 5 s a step:

| Offered, times the saturation rate | 0.75 | 1 | 1.25 | 1.5 | 2 | 3 | p99 from 3 s after three times the capacity |
|---|--:|--:|--:|--:|--:|--:|--:|
| 64 pipelined connections | 151 | 202 | 200 | 189 | 193 | 197 | 9.7 ms |
| The same with the scaled limit, at 1.6% steal | 167 | 215 | 203 | 222 | 223 | 219 | 32 ms |
| 3,000 unpipelined connections | 75 | 99 | 103 | 108 | 117 | 108 | 9.6 ms |

The nodes refused nothing of the unpipelined connections, whose queue is in the client, and was up to 10 s long. The driver has no retries; an immediate retry adds to the
offered load as these steps do.

Others' worst p99 beside a noisy client, in ms, on the four nodes. The window's control did not change, and the machine's noise is as large as the differences.

| | Alone | Scan | With properties | Adds | Purge | Backup |
|---|--:|--:|--:|--:|--:|--:|
| 8b0d120 | 14 | 19 | 13 | 101 | 29 | 307 |
| With all the rules, and paced checkpoints | 14 | 19 | 13 | 19 | 29 | 58 |

`hot-hub` at 100,832 operations/s, with pages and adds on the same connections, had a p99 of 7 to 14 ms in each second from the third on. It ran once, for 8 s, on a
hub of at most 600,000 followers and without a split.

On the 24 machines with 2B edges, 0 to 0.7% of the peak now failed, mostly for the own clients of a machine that had lost 5 of its 8 cores, and 9% while
four machines had.

## What failed

- **A margin of the detector that rose with the peers' network delay.** It was meant against flapping on shared machines. Their logs then showed
  few verdicts, nearly all for machines that had lost 4 to 5 of 8 cores, at 4 to 7 ms of scheduling delay. The margin would have hidden those.
- **A fixed 1.5 s** failed nothing on the slow disk, but stalled every client for 3 s. In the simulator, a node behind links of 400 ms admitted writes meanwhile that
  then blocked all connections for up to 5 s: `NodeWithAGrowingQueueCostsOnlyItsShareUntilItRecovers` failed for 17 of 24 seeds, and with the scaled limit for 1.
- **A later sign alone** made a slow disk worse, as the second row above shows.
- **Waiting for growth that cannot be seen.** With little memory the input buffer fills first, and recurring stalls renewed the exemption for
  an outage's backlog. At 128,000 operations/s, which overloads the node that loses half of its time, 15,000 to 18,000 commands timed out or lost their connection
  in each of two runs. Two seconds of backpressure now end the exemption, and 92 did.
- **The CPU throttle** shared the interpreter lock with the parsing of `status`, so its stops took up to 24 ms instead of 6.

## Not measured

- No event ran on six nodes of two cores of an idle machine: the load of the graph failed in both attempts.
- Scans of cold lists were no part of an overload.
- Windows double while the usual age is over 25 ms and the reactor is under 90% busy. A build with doubled windows had a p50 of 176 ms without a
  zone, in one run on the 24 machines, against 195 to 248 ms for three others. The rule was not measured by itself.
- A reactor without light clients takes the typical cost from its peers' delay reports. Only unit tests show its effect: on the busy machine
  above, one pair of runs showed no difference.

## Limits

A node with a quarter of its CPU is saturated by its own clients and its followers' work, even without a leader. Its clients stay slow. Closing
their connections would fail the writes in progress of any client that does not know `CLOSING`, and those that do already follow the leaders.
