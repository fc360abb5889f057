# Bulk loading

## Problem

`import` and `restore` must keep every reactor busy, yet give the same result on every run when a
file repeats an edge with different times. With batches sent over any free connection, the winner
would depend on timing.

## Options

Both options assign each edge to one connection, which has one batch in flight, so an edge's rows
stay in file order.

- **By edge:** the hash of source and target selects the connection.
- **By source:** the source's position in the key space selects it, so a batch reaches few forward
  shards.

The input was 5M rows (4.75M distinct edges, 250,000 vertices, Zipf targets) into 6 local nodes of 2
threads, over 24 connections. Other jobs kept the 32-core machine's load average near 50, so wall
times (10.6 to 20.8 s) say little; the table has the servers' total CPU seconds for each run.

| Assignment | Largest batch | Server CPU |
|---|--:|--:|
| By edge | 1,024 | 149, 140 |
| By edge | 8,192 | 103, 117, 116 |
| By source | 1,024 | 116 |
| By source | 8,192 | 96, 94 |

The client used 1.5 to 2.0 CPU seconds and at most 73 MB. Parsing alone (`--dry-run`) took 0.95 s.

A server profile was flat and led by hash table and B-tree lookups. The guess that fewer intents in
flight would stay in the CPU cache and cost less was wrong: small batches cost 25% more.

## Decision

By edge, with batches of up to 8,192. By source saves about 15% on shuffled input, but an export or a
backup lists long runs of one key range, and those would load through a single connection. That case
was not timed.

A batch starts at 512 edges, doubles while replies take under 250 ms and halves above 1 s, so that a
small or busy cluster stays far from the 5 s write deadline.

## Loads beyond memory

That decision held only for cached data, and is superseded. Three nodes of 512 MiB fell to 31,000 edges/s
by 13.8M edges, after writing 91 GB. In file order each edge changes a random forward list and a random
2.7 KB block of a reverse list, so each one cost loads, and a whole block in the next checkpoint.

No single order gives both directions locality. The first three options were only estimated.

| Option | Assessment |
|---|---|
| Sort by source, or by target | The other direction still misses once for each edge. |
| Sort by time | Hubs only append, but all short lists are touched at random. |
| Write all forward links in their order, then all reverse links in theirs, without intents | An estimated 5 to 8 times less CPU. The directions differ for minutes, or for good after an interruption, so the type must be empty and fenced in every shard. That is a new protocol, and blocks other clients. |
| **Passes.** Each covers as many reverse lists as the caches hold, in the order of the forward lists. | A forward list is loaded at most once in each pass. It is the ordinary protocol, so it keeps every promise on a cluster in use. |

A pass is a range of (hash of the target, time), found from a sample, so it can divide a hub. The records
of one edge are adjacent after the stable sort, and all take the pass of the first.

The deployment graph at a quarter of its size (40M edges) went into four nodes of one core and 384 MiB, on
an 8-core guest with 4 to 12% steal time, whose speed varied by up to 2 times. One run each, and other
changes landed between the rows, so only large differences count.

| Version | Edges/s | Peak disk ratio |
|---|--:|--:|
| File order, with 3,072 MiB for each node and the page cache | 153,000 | 4.03 |
| Passes, direct I/O; stopped at 11.5M edges | 72,000 | |
| Also a 1 MiB pipe, AIO misses and partitioned compaction; stopped at 5.9M | 107,000 | |
| Also patches for clean large values | 111,000 | 1.54 |
| Also for frozen ones | 113,000 | 1.42 |
| Also idle connections that help, outcome tables in the change file, and prefetched effects | 140,000 | 1.54 |

In the last two rows the rate hardly depends on how much is loaded. Nodes of 128 MiB took a steady 53,000
edges/s until that run was stopped at 11.4M edges, and peaked at 115 MiB. Their reactors were mostly idle,
probably because the memory for outcomes limits the rate.

On a quiet 32-core machine with four nodes of two cores and 384 MiB, commit f86e476 loaded all 40M edges at
292,000, 284,000 and 302,000 a second, with peak disk ratios of 1.52 to 1.62. In the alternating runs it
lacked the passes, the patches and the partitions. Those were stopped after 30 s to save time, which was
too early to show their decline: after 25 s they had 4.4M to 4.6M edges, against 5.2M to 5.9M with the
sort included. The first run shared its disk for a minute with a load through 32 connections instead of
16, which was no faster.

**The target of 500,000 is missed.** An edge takes about 20 µs of CPU there. On the small guest the reactors
have 60% of it, compactions 20% and checkpoints 11%, and no function has over 4%. Each edge is an intent,
two outcomes and two list changes on three replicas, so the remaining factor needs the third option. The
full size, which has twice the memory for each core, was not measured.

Wrong guesses:

- That the order would suffice. A pass fitted the cache but not the third of it that may be dirty, so every
  checkpoint still rewrote all of its blocks. Patches made the bytes independent of the pass size.
- That patching clean values would suffice. With checkpoints back to back, a block was frozen when it next
  changed, became dirty again, and never got clean. The rate halved within each pass.
- That parsing limited the first phase to 1.6M rows/s. The generator and the parser took turns on a 64 KiB
  pipe. With 1 MiB, and a generator with four threads, it reached 4.3M to 5.0M.
- That one connection for each source is enough. A restore of one large forward list onto slow disks timed
  out in a fault test, so connections that wait for the end of a pass now take the others' batches.
- That a bulk write may expire after 1.5 s to save memory. A broken link takes as long to bypass, and the
  write then had an unknown outcome. It now lasts 3 s, which doubles the outcome tables.

## Outcome batches and the opposite order

These runs used an 8-core guest on a busy host, without the compiler profile. Its speed varied too much to
prove a small gain.

A command of six or more edges now appends its outcomes to one list, of 4 bytes for a request and 8 for a
fence, instead of hashing a slot of 16 bytes for each. The list is indexed only when a command with the same
version and expiry arrives, so the protocol and its replies are unchanged. One outcome for a whole command
was rejected: a resend after a split groups the edges differently, and the count must stay exact.

| `generate --load --scale 0.1`, three cached nodes of two cores, alternating | Thousand edges/s | Server µs for an edge |
|---|--:|--:|
| Slots (4e40602) | 398, 403, 492 | 11.4, 12.0, 9.9 |
| **Batches** | 438, 486, 441 | 10.6, 9.7, 11.0 |
| The binary of release 0.1 | 477, 501, 534 | 10.5, 9.4, 8.8 |

| The deployment import at a quarter of its size, four nodes of one core; one run each | Edges/s | Peak disk ratio |
|---|--:|--:|
| 4e40602 | 192,000 | 1.64 |
| Passes over the sources, each in the order of the reverse links (`experiments/load_in_reverse_order.patch`) | 190,000 | 1.71 |
| Batches | 131,000 | 1.46 |

The last run left its cores idle for up to half of the time, and the reads that followed it had ten times their
usual median, so the host was probably disturbed. That is unconfirmed. The outcome table left the profile, in
which it had 4% of the CPU.

Wrong guesses:

- That random insertions into the hubs' blocks dominate. The opposite order makes them sequential, and started
  at 280,000 edges/s, but each later pass reads and rewrites every block: the disk read 460 to 560 MB/s instead
  of 140.
- That fewer passes would pay, since each visits every forward list. With 80 instead of 256 bytes of memory for
  an edge of a pass, a later commit loaded 177,000 edges/s. In one pair of simultaneous loads of 18M edges on
  another machine, an edge took 19.7 µs instead of 17.2.

The profile remains flat. The largest groups are the cache's lookups and splices, of which an edge makes more
than ten on each replica, then compactions (19%) and checkpoints (13%). Intents have about 6%.

## Restore order

Reading a backup's files one after another sends all forward writes to one shard at a time. Restore
therefore takes one block from each file in turn. With the machine's load average at 50 to 85 this
showed no gain: 17.4 and 14.7 s before, 19.0 and 15.6 s after, while the same import took 10.1 to
20.2 s. It is kept because one shard's rate would bound a restore on a cluster of any size.

## Format detection

- A file whose weight column held `0.5` was read as having times, because an integer part of zero
  counted as a time in any unit. Only an exact zero does now.
- A single ID such as 1234567890123450000 can be exact, so rounding by a spreadsheet is judged for
  the whole sample: every ID of over 15 digits must end in zeros.
- A first line counts as a header or title only if no field starts with a number, or if it names both
  endpoints. Otherwise `-1,2` in line 1 would be skipped silently.
