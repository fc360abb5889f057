# The total cost of the correctness fixes

Commits fbbd12c and 30b4bb1 each ran `benchmarks/run_benchmark.py --scale 0.25 --rate 500000 --duration 20` three times, in
turn, on an otherwise idle 32-vCPU AMD EPYC virtual machine whose host took up to 9% of its CPU time. The p99 mostly follows that. The table has medians and ranges.

| Figure | fbbd12c | 30b4bb1 |
|---|---|---|
| Worst p99, ms | 10.11 (7.04 to 11.26) | 10.49 (5.95 to 11.13) |
| Server CPU per operation, µs | 33.8 (33.1 to 34.4) | 34.5 (34.3 to 34.7) |
| Load rate, million edges/s | 1.65 (1.41 to 1.67) | 1.58 (1.51 to 1.68) |
| Disk bytes per edge and replica right after the load, with logs | 118 (117 to 120) | 214 (209 to 216) |

The servers used 17 of their 18 cores in every run, so the CPU figure says little about the greatest rate, which was not
measured.

The copies of the change files cause the larger disk use. After a load of 3.2M edges into three nodes at 4e90945, they took
583 MiB, or 64 of 163 bytes per edge and replica. An idle node removes them, and so does
[one that is short of space](change-files-and-disk-reserve.md).
