# Queued scans exceeded the memory limit and outlived their deadlines

Found by an independent test of suspected losses.

## Symptom and cause

900 connections with eight `EDGE.VERTICES` each took a node to 2,017 MiB at a limit of 512. Under overload no `KV.SCAN`
succeeded, until 35 s after the clients had left. Each scan copied up to 1 MiB of unsaved changes and then joined an
executor's queue, which had neither a limit nor deadlines.

## Fix

`ScanQueue` admits one scan for each 16 MiB of a reactor's cache, at least 2 and at most 32, and a scan copies nothing
before that. A waiting scan counts as 1 KiB plus its keys against a limit of 2 to 8 MiB. It is refused if the queue is
full, or if half of its remaining time has passed at its turn. With the whole time, a full queue would admit
only scans that are about to expire.

## Tests

`RefusesExcessScansAndKeepsNoBacklog` and `test_concurrent_scans_stay_within_memory_limit`. The case above now peaks at
102 MiB with a limit of 128, and a scan succeeds 0.3 s after the overload.

## Cost

Overloaded scans get `OVERLOADED`. The effect on the throughput of small scans is unmeasured.
