# A restored metadata shard did not know later members

**Found by** an independent test of restores.

**Symptom.** With one replica, the metadata shard's node was restored from before another node joined and took over a shard.
That shard stayed unavailable through the restored node.

**Cause.** Gossip ignores a node that the metadata shard does not list, and that node's own cache listed it, so it never registered.

**Fix.** `SoleVoterCheck` sees such a node in its survey. It registers the unknown voters of each current route that has a
leader and a majority of them, and renumbers the metadata above their caches. Other later nodes stay unregistered, as do
those that start after the restored shards have resumed, so they cannot undo a restore of the whole cluster.

**Test.** `FormerSoleVoterAsksMembersThatJoinedAfterItsCopy`. `KnownIssueSoleVoterMissesALaterMemberThatWasDown` is the
expected failure for a later node that is down when the shard resumes.

**Cost.** Later nodes that keep serving during a restore of all others keep their shards. The procedure stops and empties them.
