# Linearizable reads

## Problem

Five operations in six are reads, and each must see every acknowledged write, even on a leader that
has been deposed without knowing it. A network exchange costs 13 µs or more, against a budget of 10 µs
for a whole operation.

## Options

| Option | Cost | Why not |
|---|---|---|
| Log each read | A sync on two nodes | Slower than the page itself by orders of magnitude |
| Leader lease | Nothing | Correct only if clocks are; a paused virtual machine breaks it |
| ReadIndex for each read | One exchange for each read | Over the budget by itself |
| **ReadIndex for each batch** | One small message each way for a shard and reactor iteration | Chosen |

Only the last was built. `hot-lists.md` compares ways to spread one hot list.

## Design

A leader copies the reads of one reactor iteration into a buffer, notes its commit index and starts a
round. When a majority has confirmed its term and that index is applied, it prefetches the keys of 32
reads at a time and executes them. Rounds are pipelined and never wait for a disk. Only enough
followers for a majority are asked, and the others after 5 ms.

The plan was one confirmation message for all shards of a node pair. It proved unnecessary: the
transport already sends everything for a peer in one batch, so a round for each shard adds bytes but
no send, and it stays inside Raft, where the randomized test checks it.

Executing the read at once and holding its reply was the other order. Requests are much smaller than
pages, and waiting first allows the prefetch: 146 ns for a lookup instead of 691 (`cache.md`).

## Blocked reads

A read that misses the cache or meets an intent keeps its read index and is executed again from the
start, so it never holds a pointer across a wait and cannot be starved by later intents. Repeating all
blocked reads after every event would be quadratic while another shard is down, so those older than
50 ms are repeated only every 10 ms.

## Measured

In a profile of the standard workload at 800,000 operations/s, queuing, confirming and executing reads
on the leaders took about 4% of all CPU. The round adds one round trip to the latency.
