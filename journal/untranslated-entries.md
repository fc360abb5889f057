# Keeping the log of a damaged replica through the conversion

## Problem

The [conversion](store-conversion.md) translates each logged command with the rows that the old code would have read. It ended a
log at the first entry that needed a damaged key. With one other damaged block on each of three replicas, `shard recover` then
lacked 1,450 of 2,000 acknowledged adds. The earlier release lost none.

## Options

Only the last was built.

| Option | Weakness |
|---|---|
| Refuse the conversion, as for a shard's only replica | A node cannot know that the others are damaged. Once one has converted, neither release can run the recovery. |
| Translate with guesses | A recovery pools the entries of all replicas by position, so a guessed entry could replace an exact one. The writes of a list that another replica still has would be wrong too. |
| Mark each unobserved edge, and merge the replicas' entries | A confirmation names intents by their number in the shard. One unknown outcome shifts all later numbers, so the translation of intact lists is inexact too. |
| Keep the old entries, and apply them in the recovery | The server knows of old entries, in two checks and one hook. |

## Design

The entries stay in the Raft log, so retired stores, votes and the pool of entries need nothing new. A replica that reaches one
marks itself damaged. A split among them gets a marker in place of its command, and the replay prepares it again.

The recovery already fetches a replica's lost rows before it replays the log. It now passes runs of up to 1 MiB of old entries, the
saved state machine and the image of the rows to the converter's code on an executor, and takes back a state and mutations. That
is exact if the rows are complete. Taking back translated entries would have needed the scratch machine and the real one to agree on
guessed versions.

Two replays still lack rows: that of a supplying replica up to the damaged one's position, and that beside a list that every replica has
lost. They guess that each write of such a list took effect, which keeps the numbers of intents right in the usual case, and
declare the list lost. After a guess, a write confirms the open intent of its edge instead of being busy, and an abort finds its intent
by the expiry. The earlier release [looked ahead in the log](reordered-recovered-writes.md) for this, and had five known wrong
orders. This rule is weaker for concurrent writes of one edge, so a shard's only replica still refuses the conversion.

An entry that another replica has translated applies unchanged after a guess, and can find its edge busy. That needs a wrong guess,
and a replay beyond the end of the guessing replica's own log.

## Result

`damaged_cluster_fixture.py` wrote three killed nodes of the earlier release with 10,000 edges and checkpoints of three ages. Their
logs hold up to 4,000 adds and 4,000 removals, half of them without an effect, and splits.

| Damage in the tables | After `shard recover` |
|---|---|
| 10 other blocks on each node | Every edge is right, and `verify` finds nothing. |
| The same 5 blocks on each node | Every list that answers is right, and over 80% do. |
