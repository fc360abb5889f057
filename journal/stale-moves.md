# Stale requests to move a replica

An independent test of membership changes found this.

## Symptom

A node paused while a move that it had requested was copying. The shard's nodes were then decommissioned.
When the node resumed, its router resent the request, and the shard moved back to the removed nodes.
Stopping them lost every replica. Without a fault, two concurrent moves of one shard both replied `OK`,
and the second undid the first.

## Cause

`ChangeReplicas` carried a complete list of voters, and only the epoch of the range as its condition. The
target's state was checked once, by the sender, against its cached view.

## Fix

- The request carries the replica IDs of the voters from which it was derived. The leader refuses it if
  they have changed, unless the voters already are the requested ones. The configuration's version would
  not do: the move's own learner raises it, so a resend after an election would be refused.
- That does not stop a request that never ran and whose target was removed meanwhile. So the leader reads
  the metadata shard before it adds a learner, and again before it promotes one. A decommission marks its
  node first and then counts replicas, learners included, so one of the two sees the other.
- Without the metadata shard, where repair must go on, the leader instead pulls the metadata of the
  target and the voters. All of those that it reaches would have to have missed a whole decommission.

## The other requests

| Request | If it is delivered late or twice |
|---|---|
| `Split`, `Merge` | Refused by the epoch. The move that aligns two shards for a merge is a `ChangeReplicas`. |
| `Freeze`, `Unfreeze` | `Unfreeze` raises the epoch, which invalidates both. |
| `TransferLeader` | It needs a target that is a current, up-to-date voter, and moves no data. |
| `Describe`, `CompareReplicas` | They change nothing. |
| A node's state, a route | States only advance, and an older route is ignored. |
| A node's record | Its node compares it every second, and writes it again. |

## Test and cost

`tests/cluster/stale_move_test.cc`. A move takes two more reads of the metadata shard, and up to 4 s longer
in the first 5 s of that shard's outage. The effect on the repair rate is unmeasured. A leader of an earlier
release ignores the new field, so the protection is complete once every node is upgraded.
