# Shared log: format, recycling and sync rate

## Telling a torn tail from damage

A torn tail must be dropped silently, whereas damage to an acknowledged record must make the node
rejoin as empty. With one checksum for each record the two look the same in the last write, and with
recycled files the bytes after the tail are not zeros either.

Each 512-byte sector therefore has a checksum and names its segment and frame, at a cost of 3% of the
space. A frame is torn if one of its sectors is intact but older, and damaged if a sector has a wrong
checksum or a later frame exists. Frames are padded to 4 KiB, so no write touches a durable block. One
case remains undetectable: a device that acknowledges the very last sync and then returns the
earlier, intact content of a sector.

Missing files are detected through two orderings. The frame that fills a segment is written only when
the next segment exists, and a segment is recycled only after a durable frame says that it may be.

## Segments

A segment is filled with zeros before its first use, so a sync writes no metadata, and a crash cannot
expose a deleted file's blocks as damaged sectors. Filling doubles the bytes written, so released
segments are renamed and reused. A checkpoint releases many at once, and a fixed small number of spares
would discard most of them. The log keeps as many as it used in the last 5 to 10 s. An idle node has
two segments, 16 MiB.

## Sync rate

`storage_benchmark --benchmark_filter=append_records`: 6,000 appends/s of 3,400 bytes for 5 s, on a
virtio disk. One run each, while other work raised the load average from about 10 to 27 on 32 vCPUs, so
the later p99 figures are inflated.

| `min_sync_interval` | Syncs/s | CPU µs for each sync | Share of a core | p50 ms | p99 ms |
|---|--:|--:|--:|--:|--:|
| 0 | 4,730 | 90 | 43% | 0.34 | 1.3 |
| 0.5 ms | 2,080 | 130 | 27% | 0.54 | 7.1 |
| **1 ms** | 1,100 | 180 | 20% | 1.03 | 6.3 |
| 2 ms | 520 | 266 | 14% | 2.11 | 10.2 |

Plain group commit syncs as fast as the disk allows, which here costs 14% of a three-core node. The
default of 1 ms halves that for 0.7 ms in each consensus round. The limit is a token bucket of 32 syncs
that refills whenever a pause gathers no second record, so a sequential writer is almost never delayed.

With three engine benchmarks writing 400 to 550 MB/s to the same disk, p99 was 5.4, 8.5 and 60 ms with
writeback in steps of 1 MiB, and 13.1, 12.4 and 12.3 ms with steps of 256 KiB. Other work saturated the
processors during some of these runs, so the comparison is inconclusive and the step stays at 1 MiB.
