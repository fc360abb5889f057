# Link-time and profile-guided optimization

## Problem

A request crosses five libraries, and the compiler cannot inline across their translation units.

## Measurement

The same commit was built with and without ThinLTO (`-DHIVEGRAPH_LTO=ON`). Each binary ran 3 nodes of
one thread, loaded `generate --scale 0.02`, and served the standard workload at 80,000 operations/s
for 10 s. The two ran at the same time, three times, on a 32-core machine whose load average was 60
to 90 from other jobs. The figures are the servers' CPU time.

| | Without | With ThinLTO |
|---|--:|--:|
| Load, user seconds | 8.5, 9.2, 8.9 | 8.4, 8.4, 7.9 |
| Standard workload, user seconds | 9.3, 9.3, 9.8 | 9.4, 9.1, 9.5 |
| Standard workload, µs per operation | 16.9, 15.6, 16.5 | 16.4, 15.8, 16.1 |
| Link of `hivegraph` | 0.9 s | 28 s; 1.1 s with an unchanged cache |

## First decision

Off by default. The gain on the standard workload is within the spread of the runs, and every test
program would pay for a slower link. These runs were below saturation, so the result at the peak rate
on a quiet machine is unknown.

## With a profile

Four clusters of 6 nodes and 6M edges shared 18 cores of a 32-vCPU AMD EPYC guest. They took turns, seven
times for 1.5 s, at the standard workload with 16,000 requests in flight. The profile was recorded on
another graph, seed and cluster size.

| Build | Median, operations/s | Range |
|---|--:|--:|
| 7244354 | 1.60M | 1.34M to 1.83M |
| With `partial-checkpoints.md` and `reactor-stalls.md` | 1.87M | 1.69M to 1.93M |
| And the profile | 1.94M | 1.67M to 1.98M |
| **And ThinLTO** | 2.01M | 1.86M to 2.13M |

Both are now on by default, for 7% together.

- Recording a profile in every build would compile twice and need a running cluster. The profile is
  committed instead (2 MB). A function that has changed since is compiled as if there were none, so a
  stale profile costs only speed.
- The training covers every command, the bulk tools, recovery and cache misses, because code that a
  profile shows as cold is optimized for size.
- Objects hold both bitcode and machine code. Only `hivegraph` takes the slow link, of about 5 CPU minutes.
