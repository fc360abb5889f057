# Refusing edge writes until the repair

## Problem

A shard that lost writes went on accepting them, so `verify --repair` had to tell a stale link from the last copy of an add.
[Tombstones](writes-before-repair.md), [add records and repair versions](repair-deleted-adds.md) and
[notices to every shard](repair-after-losses-in-turn.md) each fixed one sequence of restores and broke another. Four expected failures
remained in its unit tests. The repair also trusted any index entry, so it undid every removal that only the source's shard had lost, and it recorded nothing.

## Decision

A range with an unrepaired loss refuses edge writes. The copies of an edge in other ranges then stay what they were at the loss, and
decide the repair. Where there are none, or they disagree, the operator chooses. Each change is synced to an undo file first.

The first design rejected this because a repair of a large graph takes hours. That cost stands: for that time, writes with either end in a
recovered range fail, and after a restore or copy of all nodes every edge write does. It buys a rule that fits in one table.

| Where the loss is | How the write is refused |
|---|---|
| The index entry | `Begin` replies `Refused` and records nothing, like `Busy`. |
| The reverse link | `Commit` records a fence, so that no duplicate applies after the repair. `Refuse` then undoes the intent. |
| The forward link | `Prepare` records a fence, and the coordinator sends `Veto` to the reverse link. |

## Writes in flight at the loss

The first version refused every `Prepare` and `Commit` without a fence. But a write is acknowledged before its intent is confirmed in the
log, and the loss can remove its fence. After a kill of all nodes and a restore of one, the resent commits were refused, which undid 20 of 20
acknowledged writes in an intact shard.

The first fix let a new leader's commits override the loss. It missed a resend by the same leader, a `Veto` after the loss of both links, and
every expired write, whose outcome was read from the lost link. Any outage above 5 s expires the write. Each loss now stores the version at
which it was recorded:

| Version | Not expired | Expired |
|---|---|---|
| Up to `max_lost_version` | Admitted. | Committed if the link shows that, and otherwise `Lost`. |
| Greater | Refused. | Aborted, whatever the link shows. A lost link used to confirm a refused removal at the forward link. |

On `Lost`, an intent in an intact range is confirmed, and the repair writes the reverse link. An intent in a range with a loss is aborted, so
a copy of a whole cluster stays consistent. The simulator found that this must include a loss whose record has not applied yet.

An intent is aborted only if it precedes its own range's loss. Seven of 5,600 new seeds had a one-sided edge under that rule, after a copy of all
disks. The first reaction was to abort after any loss of the range, even a repaired one. It passed them, and undid acknowledged writes in
every range that had ever been restored. The seeds' cause was in the simulator: it ended each range's loss before the next range had recorded its own, and
with no scan, so a write began between the two. `verify --repair` reads all losses first, and the simulator now does too.

The index of a split list does not know whether the forward link was prepared. It used to confirm such a write alone, and the blind undo of a later,
refused removal then created the missing forward link (seeds 27024771 and 27041293). An exact undo would need every `Prepare` to observe its link.
Instead the index now reads the forward link, and aborts if an intact one shows that the write never arrived. I first did so only for `Lost`.
Seed 78 then found the mirror case: a reverse link that had lost a removal was already in the requested state, and confirmed an add that was never prepared.

The bound needs no wall clock, but the recording leader must have heard the cluster time of the write's index shard. A restored majority waits for
every member, and `shard recover` surveys every running node. A flag for resent requests would not need that. It would also mark writes that began
during a repair, and one that expired behind the scan would stay one-sided without a report.

## Rejected, by argument

| Option | Obstacle |
|---|---|
| Broadcast the ranges, and refuse at the index alone | A write can precede the notice. That was the open bug of the notices. |
| Undo a refused write with `Abort` | It raises the shard's watermark past the write's expiry, which expires every other write in flight. |
| Undo it as soon as `Prepare` is refused | An earlier prepare can have been admitted and committed before the loss. `WriteThatHasCommittedIsNotRefusedByItsForwardLink` has that order. |
| Refuse a write that changes no link if the target's range has a loss | It would need a request to that shard for every such write. Its reply agrees with an intact index, which the repair follows. |
| Refuse writes for a loss from before the upgrade | The upgrade would cause an outage, and that loss is no evidence in any case. |
| Skip the tombstones of logged commands of versions 5 and 6 | Replicas of a killed cluster have applied different prefixes, and logged effects include the tombstone reads. `legacy_losses.cc` replays them. |

## Exact replay

`shard recover` used to replay a log without a damaged list, and [inferred the outcomes](reordered-recovered-writes.md) of the other writes
from later commands. Five of that inference's tests were expected failures, and a refused write could be applied. The replay now ends before
the first entry that needs a missing key or an unavailable half of a merge. The later writes are then an ordinary loss, which the repair restores
from the other direction. A `KV` command depends only on its own key, so those shards still replay everything.

The step limit stays. It lets a replica supply a damaged block at exactly another's position inside a bulk command, which is no inference.

## Naming the lost nodes

`shard recover` ran 4 s after a clean stop of the majority, and 300 acknowledged edges read as absent. A waiting period would only move that
case, and the survivor may itself have just started, so it cannot measure one. The operator names every silent voter instead.

The first version recognized a successor only by the address at which it answered. That missed the coordinator's own new identity, and a
second recovery before the identities of the first were registered. Each node now sends its own record, with its predecessor, in the survey.

## Health

Leaders report a due repair with their status, so `status` needs no query of its own, and no notices. A superseded history also makes the cluster
not healthy, although some are false alarms. `--wait-replicated` exists so that neither blocks a rolling restart.

Saved log tails (`entries-*`) counted at first, and a kill of all nodes with one late start left the cluster not healthy in 3 of 4 rounds. The late
node sees the same thing if a peer acknowledged the tail and was then rolled back without a mark: a restarted voter that lacks the entries. It
cannot distinguish the two, so tails are only a warning. A replica with entries that it knows to be committed still counts.

## Tests

`src/graph/loss_test.cc`, `LostListReplayTest`, `test_writes_before_repair.py` and `test_verify.py`. The simulator checks that a refused
removal changes no link, and that no shard records a loss unless a majority was lost or copied. A killed cluster of store version 6 with an
unrepaired loss was also upgraded in place once: its 600 edges kept their copies, its replicas agreed, and it refused no write. No times were measured.
