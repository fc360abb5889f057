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
