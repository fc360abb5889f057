# The change stream

## Problem

Nothing could learn what had changed. Notifications, undo, incremental backups and a standby all need each committed
change once and in order for its edge, through splits, merges, moves and crashes. The Raft logs cannot serve for that: they
hold intents and not outcomes, follow shards and not keys, and are freed within seconds.

## Design

`docs/changes.md` describes it. These were the decisions.

| Question | Options | Choice |
|---|---|---|
| Where are the partitions? | A key space of their own: every cluster then has 17 more Raft groups, and an upgraded one needs a way to create a group from nothing. Splits of the metadata shard: they would all inherit its reactor. Rows in the graph's key space, under a prefix that no list has. | The last. There is nothing to create, so an upgraded cluster needs no step and a cluster without a retention has no cost. Splits by size cut a partition out, on the reactor of its neighbors, and moves, snapshots and recoveries treat it as any shard. |
| What is a version? | The intent's version, which the writes of one entry share, and which updates lack. Or a hybrid clock of its own. | The clock: Unix milliseconds and a 20-bit counter. One field gives the version and the commit time. |
| Does the commit time strictly increase? | Then an edge that is updated 5,000 times a second runs ahead by 4 s each second, and a restore to a time is wrong for it. | No. It never decreases, and the version orders equal ones. |
| Who advances the resolved time of an idle shard? | Readers on request, through all shards. Or each leader on a timer. | The timer, at two small entries for each shard every 300 ms. The same shipments detect losses and spread the retention. |
| How does apply know the previous properties? | The leader waits until the edge's updates have applied, which allows one update for each commit. Or apply corrects the leader's observation. | Apply corrects it, from the updates of the last two `Advance` intervals. |
| Who owns the retention? | The metadata shard, or one partition. Either can lose it in a recovery. | Every shard keeps the greatest value. `CHANGES.RETAIN` reads all and then writes all. A stop outranks every change of its generation, so no shard resumes one with a gap. |
| How does a partition notice a recovery? | Ordered epochs of sequence numbers: two recoveries from one state choose the same, and a restore lowers it. | A random lineage for each range, and the sequence up to which the source has trimmed. Any mismatch starts an epoch. That needs no order, and can only err by ending a cursor. |
| `FROM NOW` | A filter on commit times loses writes on a shard whose clock is behind. | The partitions' ends, after a bounded wait for the resolved time, so that acknowledged writes normally precede them. |
| `BLOCK` | Parked reads at up to 17 leaders, which need cancellation and must survive failovers. | The receiving node polls every 40 ms, once for all waiters at one position, and reserves memory only afterwards. |
| Expiry | An index of times in the saved state grows with the retention. A range deletion. | The leader probes rows with a doubling stride, and logs the new start. Deleting one row of 32 KiB costs little. |

For later work: `ALL` cursors carry keys, types and purges for a standby; `origin` and `previous_properties` serve undo; and
`resolved_time` is the barrier of a backup.

## Checks

`tests/models/change_stream_model.py` searches eight scenarios of 1,846 to 162,651 states. The protocol passes all, and each of 18 defects fails one.
Three defects first passed, because their scenario lacked a third split or merge, a second shard or a third shipment.

The simulator passed 1,000 seeds with the stream, which take about twice the time of those without. Each planted defect failed it:

| Defect | Failed seeds of 12 |
|---|--:|
| A merge keeps the left sequence counter, which loses records | 8 |
| A split drops the right half's records | 10 |
| A partition keeps duplicates | 12 |
| A partition reverses each shipment | 12 |
| The resolved time ignores intents | 6 |
| A recovery starts no epoch | 4 |

`test_change_stream_faults.py` passed two runs of nine rounds of faults on real processes, on each of the two storage engines.

## Cost

`docs/changes.md` has the figures. In the six pairs, throughput with a retention was 0.945, 0.907, 0.949, 0.877, 0.915 and 0.948 of that without, so
one pair missed the goal of 0.9. Runs without a retention differed by 11% among themselves. Nothing was tuned, and the cost was not profiled. A record passes through
a second Raft group with 42 bytes, and each replica of its source writes it to an outbox.

Without a retention, a write tests one flag and carries its origin to the leader, an intent has 24 more bytes, and each reactor has a timer at 4 Hz. That was not timed by itself.

## Mistakes

- Ages were first in cluster time, which I took to be independent of wall clocks. It jumps by up to an hour when all of them do, and one seed
  in 300 lost an hour's retention in its eighth second. A partition's age now advances by at most 2 s at once.
- Commit times first came from the leader's clock alone. The fault suite's jump of 400 days would have stayed in its shards for 400 days. They now follow a median.
- A read that had only skipped records could return an empty page, which a consumer takes for the end. It now skips on for up to 1 s.
- The search for a time was one read of all its rows. With the slice store's smallest caches, three seeds in about 110 never finished it. It now resumes after each miss.
- Four seeds in about 110 had requests time out without a fault. I blamed the expiry's probes, which read a row of each partition four times a second, and made them
  wait until the oldest row is due. But the cause was a split's search for its median, whose pages of large values never fitted together. It now takes fewer samples.

## Independent test

A tester who wrote none of this found no lost, repeated or reordered record, and these faults:

| Fault | Evidence | Fix |
|---|---|---|
| A cursor from the oldest record stood where the next expiry dropped records. | With a retention of 3 s and up to 20,000 adds a second, 5 of 15 new runs of `changes` got `EXPIRED`. | Expired records stay readable for a grace period, and 15 of 15 pass. A cursor that floats until its first read would hide a gap, and dropping less often in larger steps leaves the probability unchanged. |
| `changes` compared commit times with one node's `TIME`. | With that clock an hour behind, it exited with 0 after one page. With it an hour ahead, it did not end. | It waits for the greatest clock of the shards. |
| Updates that changed nothing kept their properties for two `Advance` intervals, and no limit counted them. | Repeating 64 KiB properties took nodes of 128 MiB to a peak of 122 to 126 MiB, and to 107 or 108 MiB without a retention. | They keep none, and the peak is 109 to 111 MiB. |
| A run that appended to an incomplete line made its first record unreadable. | A test with such a file | It ends that line first. |

## Limits

- The 16 partitions are fixed, and one holds all changes of keys. At 400,000 writes a second, a day makes each about 73 GB, which a move copies whole.
- Every shard ships, even one that holds only part of an `IN` list.
- A recovery drops a partition's earlier records, although most of them are still true.

## Four limits of the first version

| Limit | Change |
|---|---|
| A shutdown closed a blocked read | The wait ends at its next poll once the frontend drains. |
| `CHANGES.RETAIN 0` needed every shard, exactly when an unavailable partition made writes fail | After half of its time it stops each reachable shard at that shard's own next generation. Recording generations are odd, so no global read is needed, and the greatest spreads as before. |
| At `MAXBYTES`, the next write expired a cursor from the oldest record | Records expire at 7/8 of the limit, and the grace period also ends after 1/16 of it. New cursors lose that eighth. |
| An outbox of a small node holds one value of 1 MiB, and emptied every 100 ms | One that is a quarter full ships at once. Sequential puts of 1 MiB on three nodes of 128 MiB rose from 11 to 31 a second, against 84 to 97 without a retention (two runs of 3 s each, on four shared cores). The rest is the second replicated copy, which each put waits for. |
