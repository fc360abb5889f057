# Replicas that another history had superseded were not saved

**Found by** an independent test of restores.

**Symptom.** [Restored former members](restored-former-members.md) split their obsolete shard. Its greater epoch hid the
current replicas, whose writes could then be neither read nor printed.

**Cause.** Three checks assumed that a shard has one history.

| Check | Fix |
|---|---|
| A replica whose ID the leader had not assigned yet took the leader's reply for a stale one. | A reply with a greater epoch is not stale. |
| A replica counted as a member if its ID was, even on another node. | The node must match too. |
| A committed position beyond the leader's log counted as part of its history, even in a greater term. | Such a replica is saved. |

The last check also left the shard in `verified_shards_` while the replica lived on. No other way to keep a stale ID there
was reproduced: it needs a reply that is delayed, by less than 2 s, until the node has joined the shard and installed a snapshot.

**Test.** `ReplicasThatASplitOfTheFormerMembersSupersedesAreSaved`.

**Cost.** A reply from before the replica's last committed term can cause a needless copy.
