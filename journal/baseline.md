# Baseline

The baseline is commit `f91545bd825441db7ca21bf5b178ffacae12f2ff`, tagged `baseline`. It has every
layer, loads the 40M-edge graph into six nodes, and serves the standard workload with every checked
answer right. It precedes the work in `tail-latency.md`, but includes the first round of cache-miss
work in the server and the cache. It also precedes several fixes, so it is for comparison only.

On a 32-vCPU AMD EPYC guest, `benchmarks/run_benchmark.py --seed 11 --duration 15` gave:

| Run | Main number | Load, edges/s | Disk right after the load, bytes per edge and replica |
|--:|--:|--:|--:|
| 1 | 21,038 | 1,401,591 | 102 |
| 2 | 16,068 | 1,474,918 | 103 |
| 3 | 21,038 | 1,397,700 | 100 |
