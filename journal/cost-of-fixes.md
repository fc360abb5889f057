# The total cost of the correctness fixes

Commits fbbd12c and 741898f each ran `benchmarks/run_benchmark.py --scale 0.25 --rate 500000 --duration 20` three times, in
turn, on an otherwise idle 32-vCPU AMD EPYC virtual machine. The table has medians and ranges.

| Figure | fbbd12c | 741898f |
|---|---|---|
| Worst p99, ms | 5.44 (5.12 to 5.57) | 5.70 (5.44 to 5.82) |
| Server CPU per operation, µs | 34.5 (34.1 to 34.6) | 34.6 (34.5 to 34.7) |
| Load rate, million edges/s | 1.72 (1.61 to 1.75) | 1.61 (1.57 to 1.66) |
| Disk bytes per edge and replica right after the load, with logs | 118 (118 to 120) | 209 (207 to 217) |

The servers used 17 of their 18 cores in every run, so the CPU figure says little about the greatest rate, which was not
measured.

The copies of the change files cause the larger disk use. After a load of 3.2M edges into three nodes at 4e90945, they took
583 MiB, or 64 of 163 bytes per edge and replica. An idle node removes them, and so does
[one that is short of space](change-files-and-disk-reserve.md).
