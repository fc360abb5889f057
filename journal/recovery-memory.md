# `shard recover` exceeded `--memory-mib`

An independent test of recovery found this, with 323 to 371 MiB under a limit of 256.

## Cause

Each node held all entries of its retired logs in memory, also those of released segments. The coordinator held a record
for each entry of each node, and a source fetched the whole log of every shard at once.

## Fix

- `EntryPool` keeps the entries in checksummed files, in blocks of one shard. An older build ignores that directory.
- Nodes and the coordinator hold an outline, in which one record stands for a run of writes of one term.
- Opening a retired store keeps no payloads from its log.
- A source fetches only the entries from its own position on, and about 8 MiB of them start concurrent steps.
- A longer log is replayed without saving it in the replica's record. With 153 MiB of retained entries for one shard and a limit
  of 128, that lowered the peak from 677 to 218 MiB, in one run each.

On a nearly full disk the pool stays in memory, because an error would prevent a recovery that needs no space otherwise.

## Tests and cost

`test_retired_log_is_recovered_within_limit`, `EntryPoolTest` and `OutlinesOfOverlappingLogsContinueEachOther`.
Each node keeps a copy of its logs on disk for two hours.

## Still open

The replay of one replica holds its unapplied entries and the rows that they change in memory, so a replica that lags far
behind a retained log can still exceed the limit. A fix has to stream the entries and spill the rows, and repeat both whenever the
replay starts again for new damage. It has not been attempted. `test_lagging_replica_is_recovered_within_limit` is the expected failure.
