# A metric of the remaining capacity

## Problem

At a quarter of their saturation rate, nodes with pipelined clients use 92% of their cores. An operator
cannot tell from that when to add machines.

## Options

Three one-thread nodes recorded the duration and request count of each reactor iteration that had a request.
The estimators were compared on those traces: single runs of 2 s, with 1,500 pooled connections.

| Estimate of the used share | Load 0.05 | 0.25 | 0.5 | 0.75 | 0.89 | 1 |
|---|--:|--:|--:|--:|--:|--:|
| CPU time | 0.44 | 0.72 | 0.89 | 0.95 | 0.94 | 0.99 |
| Time in iterations | 0.33 | 0.60 | 0.77 | 0.87 | 0.86 | 0.94 |
| Rate times the slope of duration over requests | 0.07 | 0.31 | 0.50 | 0.78 | 0.74 | 0.77 |
| Rate times the cost of a request in the largest iterations | 0.15 | 0.39 | 0.54 | 0.75 | 0.74 | 0.79 |
| **Time in iterations beyond their first 50 µs** | 0.09 | 0.21 | 0.42 | 0.72 | 0.70 | 0.91 |
| The same beyond 200 µs | 0.00 | 0.02 | 0.08 | 0.46 | 0.42 | 0.85 |

The regression was the first choice, because it has no constant. But it shows 23% left at saturation,
probably because a follower's work does not correlate with the requests of the same iteration. Subtracting a
fixed cost approaches 1 as iterations grow, whatever the constant, which only shapes the middle of the curve.

## Limits

The 50 µs were fitted on one kind of machine. [The validation](../docs/monitoring.md#capacity) used new runs.
It is within 9 points for pooled clients, but up to 31 too pessimistic for pipelined ones, whose socket calls
are amortized too. It was made without a minimum interval between iterations.
