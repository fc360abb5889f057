# One write on a quiet reactor kept 30 s of the whole log

Found by an independent test of storage.

## Symptom and cause

A node with 2 MB of data had a log of 1,096 MiB and answered `FULL`. A reactor started a checkpoint after its own
share of log or after 30 s, but the shared log frees only a prefix.

## Fix

A reactor also starts one when the log's end is `--checkpoint-log-mib` plus 32 MiB past its oldest unsaved record. It
checks that every 100 ms while it has such a record. The 32 MiB keep the padding of small syncs from causing frequent
checkpoints. The same load now keeps 144 MiB of log at 300 MB/s.

Other reactors do not wait for that checkpoint. If it alone were slow, the log would still grow on disk meanwhile;
a slow engine stops all reactors at [their own limits](unbounded-log.md).

## Test

`test_quiet_reactor_releases_shared_log`.

## Cost

One small checkpoint of a quiet reactor for each such interval. Unmeasured.
