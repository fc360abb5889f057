# The simulator's tolerance of FULL

A review of the tests found that the simulator had accepted `FULL` for any request since that error was
introduced, also for reads and removals, and without a low disk.

It now accepts the error only for writes that can add data. Outside RESP pipelines it also requires that
the named node's disk has lacked space. That has no time limit, because `FULL` outlasts its cause while the
metadata shard is down; the check that no request fails after the repair bounds it.

As a control, `KV.DELETE` was made to check the disk space, which the new check detects.
