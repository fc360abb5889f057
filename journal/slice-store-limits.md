# Limits that the slice store met under the key-value layer

These came from reading the code behind each promise, and running real processes against 36f6e7a.
The machine was saturated, and each figure is from one run unless it gives two.

## Open slices and file descriptors

Each open slice held a descriptor, so a reactor could open only a sixteenth of the limit of open
files, divided by the thread count. Slices without a base counted too. Closing a slice drops its
cached pages and its delta index, and each opening then visits all slices several times.

Three nodes with 2,061 shards, two threads and a limit of 4,096 answered 65,536 `KV.GET` in 25.5 s,
against 0.8 s for 36f6e7a. Now only memory closes slices, and a base beyond the descriptor budget is
opened for each read. The prefetcher also chose one slice in each pass over all of them, which took a
third of the profile; it now chooses a batch. Together they give 1.8 s. They were not timed apart.

Still open: each rewrite visits all slices about five times. Overwriting every key of those shards,
of 13 KiB each, took 7.2 s of processor time on each node, against 1.2 s.

## Space

| Case | Before | Change |
|---|---|---|
| 100,000 values of 500 bytes are overwritten by one byte | 50 MiB stayed; 36f6e7a fell to 1 MiB in 45 s. The deltas were under every budget, and only rows of 1 KiB counted as large. | Each put may have replaced a row of the average size. It now falls below 1 MiB in 15 s. The existing backoff bounds wrong guesses, and delays values of 900 bytes by 3 minutes. |
| Edges fill a 160 MiB file system to `FULL`, and are then removed | The node exited, as 36f6e7a does. The rows were still deltas, so no rewrite counted as shrinking, and none could start. | A rewrite that drops an eighth of the rows may use the reserve. |

## Parity while serving

With one replica, a damaged block of a delta file needed `shard recover`. A shard's only voter now
repairs the chunk, and its next checkpoint saves it again. A replica with other voters still takes a
snapshot, which reports the disk in `damage_detections_total`.

## Large values

One node with one thread and 2 GiB wrote new random keys to a disk with direct I/O. Processor time
includes the background work until the node was idle.

| `KV.PUT` | µs, 36f6e7a | µs, slices | Seconds, 36f6e7a | Seconds, slices | Bytes written per byte, 36f6e7a | Slices |
|---|--:|--:|--:|--:|--:|--:|
| 300,000 of 1,000 bytes | 18 | 25 | 7.5 | 10.2 | 4.1 | 8.1 |
| 10,000 of 64 KiB | 414, 420 | 618, 584 | 4.9, 5.8 | 10.4, 10.3 | 4.5 | 7.0 |

A slice is rewritten once its deltas reach a quarter of the slice size, so each value is copied
about five times after the log and its delta file. Storing large values outside the pages would avoid that.
On tmpfs with 2 GiB, reads of 64 KiB and 1 MiB took half of the old processor time, and scans a fifth to two fifths.
