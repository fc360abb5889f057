# Restored former members of a moved shard served old data

**Found by** an independent test of restores, in 3 of 3 runs. The previous release has the bug too.

**Symptom.** Nodes A, B and C were copied while they held a shard, and restored after it had moved.

| Current voters | Unreachable | Result |
|---|---|---|
| C, D and E | D | Every node returned old values. D's replica went to `superseded/` with 200 acknowledged writes. |
| D, E and F | All three | A, B and C returned old values, and acknowledged writes that were then lost. If their obsolete shard split, its greater epoch hid the current one on all nodes. |

**Cause.** A quarantine ended once every voter of the restored configuration had reported. If a majority of them is
quarantined, no reporter need remember that the configuration was replaced. Only sole voters were checked for that.

**Fix.** `SoleVoterCheck` now covers every configuration with a quarantined majority. Every member must answer, and no
newer route of the keys may name a voter outside that configuration. Three rules keep other restores automatic:

- The configuration is that of the most recent reported log.
- If another voter has applied a split, only the keys that stayed in the shard count.
- A new identity at a member's address answers for it, because an emptied node cannot register before the metadata shard serves.

Tolerating even one unreachable member is unsafe: after a single move it can hold the only current replica.

**Tests.** `Restored/FormerMembersTest`, `MemberWithoutASnapshotDoesNotBlockARestore`, and
`test_isolated_former_members_serve_no_old_value` on real processes. `RecoveryCoversASplitThatOnlyOneCacheHas` relied on
service while a member was down, so that member now starts once before it returns with the lost route.

**Cost.** Such a shard resumes 2 to 3 s later, and 1 s more for each level of replayed splits. It needs `shard recover`
if any member stays down, or if all of its restored voters precede a move and the new voters have no majority. Each waiting node fetches
every member's replica list once a second; that was not measured on a large cluster. Formats and messages are unchanged.

The first version also waited because of the route of a lost split, although the shard had moved after the loss. A route
with a lower configuration version now counts only after a merge. `LostShardIsSavedAlthoughItsLogEndsWithAFreeze` showed this.

**What cannot be fixed.** A copy does not know the members that joined after it. If all of those are unreachable and no running
node knows of them, the running nodes have the same bytes and inputs as after a restore of the whole cluster, in which they
must serve. `KnownIssueFormerMembersServeOldData` is the expected failure. If they then split the shard, the later members
[save their replicas](hidden-intact-replicas.md).
