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

## One confirmation for a whole peer

"It proved unnecessary" held for six replicas on a reactor. With 500, nearly every read had a round of its
own: two messages, and three steps of replicas that were not in the CPU cache. See `group-cost.md`.

Each reactor now has a **vote epoch**, a counter that starts at random and rises before any of its replicas
leaves its term, is fenced or is destroyed. A follower that answers a read round reports the epoch, and
becomes a **witness** if it and the leader are a quorum. Later reads wait in a queue of the link, without
touching their shard. One probe for each link and iteration returns the epoch. If it is unchanged, the
witness was still in the leader's term after the reads arrived. Routers later took over most probes; see
`round-trips.md`.

### Model

An exhaustive search over three replicas, two terms and one fault found no violation for a restart (638,881
states), a restored disk (290,315), a move (580,277) or a forced recovery (466,349). With three terms it
did not finish. Each of these weakenings returned a stale read:

| Weakening | Rule in the code |
|---|---|
| No increment at a new term | `Raft::advance_term` |
| No increment at a fence | `Replica::fence_if_superseded` and `suspend` |
| The count restarts with the process | A random start |
| The epoch is read when the message is sent | It is attached only if the term is still the message's. |
| A report from before the read counts | Reads queue for the next probe. |
| A witness of another term counts | Witnesses end with their `Leader`. |
| A quarantined replica is a witness | It attaches no epoch. |
| A witness outlives its configuration | Witnesses end when a configuration is appended. |

The following were reasoned about and simulated, not modelled.

| Event | Why it is safe |
|---|---|
| Joint configuration | A witness must complete both majorities. |
| Split, merge | The range is checked when the read executes, and serving pauses from the proposal on. A new half has no witness, and an absorbed replica raises the epoch. |
| Leader transfer | The target raises its own epoch, and needs a vote, which raises the voter's or deposes the leader. |
| Damaged replica | It still votes by the usual rules. A damaged leader steps down. |

With five voters no single follower completes a quorum, so such shards keep their rounds. An election in any
group of a reactor costs each other group there one round.

### Reads do not wait for blocked writes

A read used to wait until the commit index was applied, and so for the cache misses of unrelated writes.
No client has observed a command that the leader has not applied, so it now waits only for expired writes.

### Two defects reached main

1. **The increment at a new term was missing** in c8a5329. 2,000 simulator seeds and the fault test of deposed
   leaders passed. The probable reason is that a stale read needs a deposed leader that reaches its witness, sends
   no entry, and still gets requests, while routes converge in 90 ms. A directed test, `WitnessTest`, failed at its
   first run. The defect is kept as `keep-vote-epoch.patch`. Trusting an earlier report fails 57 seeds of 200.
2. **The state machine was given the applied index as the read index.** An entry that blocks on a miss has
   already answered its earlier commands, and a read took their intents for later writes. Two seeds in
   5,000 failed. The state machine gets the commit index again.
