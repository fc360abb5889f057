# A damaged log record lost all later writes

An independent test of storage found this.

## Symptom

One bit was flipped in the log of each of two nodes, while the third lagged. Both retired their stores and
every shard stopped. `shard recover` then lost 300 acknowledged edges whose records were intact in both logs.

## Cause

A retired log was read by the code of a restart, which ends at the first damaged frame.

## Fix

- `salvage_log` continues at the next intact frame. A gap in one replica's records ends only that replica's log.
- Under load one frame holds records of most shards, so that alone saves little. The entries after a gap are
  kept as detached entries. The node with the longest gapless log fetches those of all nodes, so each entry
  needs one intact copy. An entry of a later term replaces its uncommitted ones; an independent test found that
  the first version only appended.

[A later fix](recovery-across-splits.md) extends this to the entries of all replicas.

## Tests and cost

`RecoveryTest.DamagedLogsTogetherSupplyEveryWrite`. There is one new peer message, sent only to a node that
has reported detached entries.

## Still open

This has an expected failure in `tests/faults/test_partial_recovery.py`.

| Case | What a fix needs |
|---|---|
| Two damaged logs stop every shard until `shard recover` | A node could keep its identity and quarantine its replicas. But a damaged frame does not say whose records it held, so an idle shard cannot prove its log complete, and damage to the same record on a majority would lose a write silently. Each batch would have to name the replicas of the previous ones. Correcting single bits by search was rejected: it accepts one in a million sectors with other damage. |
