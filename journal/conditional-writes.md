# Conditional writes

## Problem

Applications checked a condition with a read, and then wrote. In forced races, 30 of 1,000 follows outlived a block, a follow
limit was exceeded in 183 of 200 runs, 74 of 1,000 follows outlived a cancelled request, and a property update recreated 292 of 1,000
removed edges. No client can close those races, because the read and the write go to different shards.

## Design

`NX`, `XX` and `IFTIME` need only the observation that a `Begin` already logs. A guard is read after its add's intent is durable.
Whoever changes the guard later and then removes the edge finds that intent, and waits for it.

| Question | Options | Choice |
|---|---|---|
| What does a new leader do with an unchecked intent? | Store the guards in the intent and check again. Then a split must copy them to the link's half, and every rejection needs a fence, because two leaders can disagree. Or store one bit, and veto. | Veto. Only the proposer can ever send the first `Prepare` or `Commit`, so its rejection is one local entry and sends nothing to the target's shard. A failover costs a write in progress one internal retry. |
| The guard's edge has an undecided intent | Ignore it, which is wrong: its client can have the direct reply. Always wait, which deadlocks. Read its reverse link, which lets two adds that exclude each other both succeed. Or rank the intents. | Rank them by version and edge. A check waits for any intent except a higher one that is itself being checked. To that one it yields: it undoes its own intent, and the sender retries. Exactly one of two mutually exclusive adds succeeds, and the reverse link is never read. |
| Where is a limit counted? | Reserve at one shard, which needs a logged reservation, its release, and a union with the links of every sub-partition. Count the forward links, which lack the unprepared ones. Or count the edge index. | The index. It holds an edge from the entry that logs its intent, so the intent is the reservation. An add counts those of a lower rank, and leaves out the higher ones, which count it. |
| The index itself is divided | Log each count. Or have a part refuse to count until its own versions have passed the reader's. | The latter. An idle part logs one empty entry. An undivided index logs nothing. |
| The count is ambiguous, because lower adds are undecided | Reject, which can fail all adds while there is room. Block the read until they are decided, which ends 100 surplus adds one after another. Or count again. | Count again, after 0.5 to 16 ms. All surplus adds are rejected as soon as the decided ones fill the list. Later counts await only the versions that the first one saw, or constant writes would starve them. |
| The outcome table has no value left for a rejection | Widen its two bits, which are a stored format. Or record `Aborted`. | `Aborted`. A duplicate then never applies, and its sender evaluates the condition again under a new request ID. |
| A guard's shard is down | Wait until the write expires, while every reader of the source's list waits too. Or give up. | Undo the intent after 1 s and mark the shard as stalled, so that the retries log none. The 250 ms of a stalled commit would fail every check between distant regions. |
| Order in a pipeline | None. Or claim the guards for reading, and a limited list exclusively. | Claim them. A pipeline of a removal and a limited add otherwise gets either reply. Limited adds of one connection to one list are serial as a result. |

This departs from the first plan, which stored the guards, resolved them at the reverse link and reserved at one shard. It keeps all of its promises.

## The model

`tests/models/edge_protocol_model.py` runs random schedules of two lists, whose index parts, links and reverse links are on one to eight shards
with skewed clocks. Messages are reordered, delayed and duplicated. A failover keeps any prefix of the proposals, and the deposed leader still
finishes its checks. Shards split and merge, and the holder of a `Prepare` sends the commit too. It has no expiry and no timeout, so a deadlock stays visible.
`HIVEGRAPH_MODEL_SEEDS` sets the number of schedules of each of its six scenarios.

| Planted defect | Counterexample |
|---|---|
| A new leader undoes an intent without a fence | The old leader's commit arrives afterwards, and leaves a reverse link alone. |
| It fences only the reverse link | The old leader's `Prepare` arrives after the retry has created the edge with the same time. Its holder is refused at the reverse link, and undoes the retry's forward link. |
| It commits an intent that it has not checked | A follow that began after the block and the removal is created. |
| `Prepare` is sent beside the check | Its holder commits the add that the check rejects. |
| Guards are read before the intent is durable | The block and the removal both pass between the read and the intent. |
| An undecided guard is ignored | The block has its direct reply and the removal is done, but the block's own shard has not heard of the commit. |
| A higher guard that is being checked is ignored | Both mutually exclusive adds succeed. |
| Every undecided guard is awaited | They deadlock. |
| Undecided adds are not counted | The limit is exceeded. |
| Higher adds are counted | Each add waits for the others. |
| A part counts before it has closed the reader's version | A shard with a slow clock then assigns a lower version, and neither add counts the other. |
| A rejection is not recorded | A duplicate of a rejected `XX` updates the next edge. |

All six scenarios passed 10,000 schedules each.

## Results

`HIVEGRAPH_RACE_ROUNDS=100000` ran the four races of `test_conditional_writes.py` through three nodes, once on each storage engine. No round
broke a promise. A third of the guarded rounds, and one limited round of each batch, were on a split list. These are the replies on the slice store:

| Race | Rounds | Succeeded | Rejected |
|---|--:|--:|--:|
| A follow and a block | 100,002 | 44,680 | 55,322 |
| An acceptance and a cancellation | 100,002 | 46,376 | 53,626 |
| An update and a removal | 100,002 | 63,784 | 36,218 |
| Nine adds and three free links | 100,002 | 300,006 | 600,012 |

Two seeds of `test_conditional_races_under_faults` added 4,454 rounds of each under 21 faults, on the earlier engine.
On the slice store, 100,202 rounds of each ran under faults without a wrong result: seeds 2 to 5 on `516f9a2d`, and seed 1 on `e673415f`.
On the former commit, seed 1 had not become healthy again, because a node that missed two merges saved a needless superseded history.

One run of 1,500 alternating adds of each kind, from Python to three local nodes on two shared CPUs with data in memory, had these medians in ms:
0.48 without a condition and with `NX`, 0.53 with a guard or a limit, 0.60 with four guards, and 0.52 for a rejection. That is loopback, so it shows the work and not the round trip.
Writes without conditions have the same requests and log entries as before; a saved intent has one more byte.

Each count visits all intents of its list, so a burst on one list is quadratic. 9,000 connections that added to one list at once filled a limit of 1,000 exactly, in 0.35 s.
That took 1.8 s before the slice store's counts folded their pages. One count for all of a leader's checks would remove that.

| Patch in `tests/faults/defects` | Caught by |
|---|---|
| `invert-guard`, `ignore-expected-time` | Unit tests, the simulator and the history checker |
| `ignore-undecided-adds` | Unit tests, the simulator and the races on real processes |
| `ignore-undecided-guard`, `commit-unchecked-intent` | Unit tests and the simulator. 1,000 rounds on real processes missed the first. |
| `ignore-later-guard`, `count-below-watermark`, `skip-forward-veto` | Only unit tests; 80 simulator seeds missed them. The first two survived until they got tests that log a lower rank late. |

## Checks and losses

A later reading of the code against the repair's rules found three faults. `conditional_loss_test.cc` failed for each.

| Fault | Cause |
|---|---|
| A blocked follow was created | A failover interrupted its check, and the veto expired while the reverse shard was down. That shard returned with a loss, so the intent was kept as possibly acknowledged. A stale reverse link with the add's time confirmed it too. |
| An acknowledged add was undone in an intact shard | The reverse shard lost the commit, and a new leader's veto then won. |
| A guard or a count trusted a range with an unrepaired loss | The repair then restores the block, or the uncounted edges. Such an add is now refused. |

The first two need opposite decisions from the same state, so no rule on the existing copies fixes both.

| Option | Cost |
|---|---|
| Store the conditions, and check them again | A larger intent. It still undoes an acknowledged add whose guard has become false since. |
| Log the result before the commit, or reply only once the confirmation is logged | One more round of consensus in sequence. |
| **Log `PassCheck` beside the commit, and reply after both** | One more entry, and no direct reply from the reverse leader. The latencies under Results precede it. |

An intent without that entry was never acknowledged, so undoing it is safe. One case remains: a split separates the link from the index entry before `PassCheck`
applies, the link's shard misses the confirmation, and the reverse shard loses the commit. The intact copies then disagree, and the repair asks for `--keep` or `--drop`.
The model does not have this entry.

## Mistakes

- The first design vetoed only at the reverse link, as the plan said. The existing veto follows a refused `Prepare`, which is what fences the forward link, and the rule that fences need not refuse lower versions relies on that.
- The model reported three false deadlocks in long runs. Two spent its step limit on polling blocked duplicates, and one did not wake a blocked read after a failover had dropped the entry that it awaited.
- The simulator's first limit race counted its splits as done, but a shard never divides so short a list, and had split before it.
- `EDGE.LOCATE` awaits no intent, so it counted a link that was then rejected. It now leaves out unchecked links.
- `EDGE.VERTICES` read its rows while an add was being checked, and its intents after the rejection, so it returned the source. A scan now collects the lists of the writes that are undone meanwhile, and reads them again.
