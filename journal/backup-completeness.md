# Completeness of backups and other bulk tools

Release 0.1 could back up successfully and omit edges, fail on valid data, or restore states that
never existed. Only the chosen options were built; the costs of the others are estimates.

## Enumerating vertices

A vertex scan reads the engine, so it first waits for a checkpoint that covers its log index. To
share one checkpoint between pages, a shard remembered that index by the cursor that it returned. But
a cursor is only a hash. When a shard starts among the lists of one vertex, one enumeration can
enter it with the cursor that another received inside it, and then read a checkpoint of any age. A
backup omitted 20 acknowledged edges that way.

| Option | Result |
|---|---|
| Each page uses its own read index | A full checkpoint for every 1,000 lists under writes. |
| Key the map by type and partition too | Two enumerations can still collide, and the map must evict. |
| Put the shard and the index into the cursor | Exact, but the cursor would outgrow the 64-bit integer that programs parse. |
| One index for the shard, raised by each enumeration that enters it | Chosen. |

A request enters a shard if the hash before its cursor is outside the shard. A shard's range is
constant while it serves, and the first request after a change of range or leader also raises the
index. Other enumerations then wait for a checkpoint that the new one needs anyway.

The unit tests missed this because their shard always scanned current data. It now returns the
stalest data that its contract permits.

[Merged scans](merged-scans.md) later removed the checkpoint, and with it this index.

## Scan limits

`KV.SCAN` of 10,000 rows is refused above 16 MiB, so 10,000 values of 2,000 bytes failed every backup.
A limit of 15 rows always fits, but takes 667 times the round trips for small rows. The limit now
aims at replies of 2 MiB and shrinks after a refusal.

List pages had the same defect in time. With a round trip of 30 ms between nodes and a split list of
40,000 links, the limit grew until a page took longer than its deadline, and the same page was retried:
the backup failed after 67 s, at 2,688 links. The limit now grows only after a fast reply and shrinks
with each retry, and that backup took 29 s. Both figures are from one run.

## Repeated edges

A scan reads an edge twice if it is removed and added with an older time. The loader kept the first
time and the last properties, as sequential `EDGE.ADD` commands do.

Dropping repeats in the scan takes memory for each list in progress and does not help existing
backups. So `restore` writes properties only for the record whose time is stored. It checks that only
in a batch that met an existing edge. `import` keeps its documented merge, so `export` does drop
repeats.

## Recording a restore

`--resume` needs proof that the cluster holds nothing but a part of this backup. A file beside the
backup can be read-only or on another machine. Comparing contents cannot tell a missing edge from a
purged one. The record is therefore a key in the cluster. The metadata shard would hide it from
`KV.SCAN`, but needs a new command and format for a value that exists only before clients do.

An independent test of the data tools suspected, and a proxy confirmed, that `restore` took any failed `KV.CAS` after a
retry for its own first attempt. It then ran beside a second restore that had taken over its claim. The command now
writes the checksum followed by the claim, reads it back, and only then shortens it. That costs two requests. The test
is `test_restore_whose_claim_is_taken_over_does_not_start_after_a_retry`.

## Recognizing generated data

A marker key from `generate --load` would refuse graphs that were imported from a generated file or
loaded by release 0.1, and would accept a cluster forever after one benchmark. The check reads the
data instead. Generated IDs are an invertible hash of an index, combined with the seed by XOR, so
both ends of a generated edge share their top 21 bits after the inversion, whatever the seed.

A first version required four sampled sources with the same top bits. By calculation, the hubs that
the `churn` workload leaves beside a hub of 60M followers would have been too rare in the sample, and
refused. The target of one edge is evidence that does not depend on the sample. That version
took a self-loop for foreign, and the integration tests showed that workloads add them too.
