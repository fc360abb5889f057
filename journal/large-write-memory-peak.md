# Open: concurrent large writes exceed the memory limit on a starved node

`test_concurrent_large_writes_stay_within_memory_limit` failed once on a loaded machine. With three copies of it on two
CPUs, one of 30 runs failed: a node peaked at 129.9 MiB of 128. The other nodes' peaks were at most 118 MiB.

So the node exceeds its limit, and the test is right. The allocation behind the peak was not identified, and no fix was attempted.

`test_starved_nodes_stay_within_memory_limit` is the expected failure. It is not strict, and has not shown the excess yet: in eleven
trials with busy processes on the nodes' CPU, idle-class threads or repeated pauses, the peak was 117 MiB. The first test stays unmarked.
