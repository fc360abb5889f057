# Link-time optimization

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

## Decision

Off by default. The gain on the standard workload is within the spread of the runs, and every test
program would pay for a slower link. These runs were below saturation, so the result at the peak rate
on a quiet machine is unknown.
