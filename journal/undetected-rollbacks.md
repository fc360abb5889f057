# One rolled-back disk lost an acknowledged write

**Found by** an independent test of the documented limits.

**Symptom.** Nodes A and B acknowledged a write while C was down. B's disk was rolled back, B and C elected
a leader, and A's entry was overwritten.

| Variant | Cause | Fix |
|---|---|---|
| `cp -a` in place, from a copy less than one save old | Inodes and birth times stay, and the change time was ignored so that `chgrp` is harmless. | A sentinel file has blocks allocated beyond its end. A copy truncates it, which frees them; `chgrp` does not. Without `fallocate`, any new change time counts as a copy. |
| Block rollback, and all nodes start together | Peers save each other's positions once a second, and any majority could elect. | An election that needs a restarted voter waits up to 3 s for the pre-votes of all live voters, so the most recent log wins. |
| Block rollback, and A starts later | Nobody who runs knows of the write. | None; see below. A keeps the write. |

**Why the last has no complete fix.** Snapshot B in an idle cluster, stop C, write, crash A and B, and roll
B back. B and C now hold exactly the bytes that they would hold had all three crashed at the snapshot. In
that case they must resume without A. Any rule that stops them also stops every recovery of two nodes out
of three after an outage. Only the operator knows, and says so by creating `store/outdated`.

**Keeping the write.** A must tell a committed entry from the usual uncommitted end of a log.

- A replica now logs its commit index within 100 ms. Before, an idle one did so only at a checkpoint.
- For a crash inside that time, a bit of the term says that its election needed a restarted voter while
  another did not answer. A replica saves the commands that such a term replaces. That also happens after
  an ordinary outage with a late node, where they were never acknowledged; the two cannot be told apart.
- A snapshot carries its log's terms, because a compacted leader never sends the conflicting entry.
- So does a leader's description of its shard, because a replica that was rebuilt elsewhere gets neither.

Two later fixes cover [a lost split](lost-routes.md) and [histories that cannot be compared](unverified-histories.md).

Retiring the whole store was rejected: the evidence can reach several nodes at once, and other shards
would lose their majority.

**Tests.** `DivergentHistoryTest`, `test_current_copy_that_is_restored_in_place_is_detected`,
`test_undetectable_restores.py` with the expected failure, and the simulator's block rollbacks. An
emulation of a block rollback must leave the sentinel file alone, or it tests the first variant again.

**Cost.** One more small log record and sync after a shard's last write. After an outage, a live but
unresponsive third voter delays an election by 3 s. `rsync --inplace` skips the sentinel and is still
undetected. Speed was not measured.
