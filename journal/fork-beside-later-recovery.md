# A later recovery let a restore test supersede the cluster

**Found by** reading, and confirmed by a cluster test.

**Symptom.** A restore test ran `shard recover`, and the cluster later recovered some other shards. A directory of the test
then returned, after a start in isolation or the replacement of its node. Reads no longer returned the cluster's writes.

**Cause.** A hello stated only the time of [the newest recovery](recovered-forks.md), as if that implied all earlier ones.

**Fix.** A node keeps and exchanges one route of every recovery. To a peer whose recovery it lacks, it states that it knows
none. A store that the peer does not know exactly waits for a hello that answers its own.

**Test.** `ForkBesideLaterRepairsTest`. Its other cases restore nodes twice from one backup, which reading had suggested
could hide a fork. They passed without the fix, as did 128 variations of them.

**Cost.** One route for each recovery in `store/recoveries`, and at most one more handshake for a restored node. The formats are
unchanged. An earlier release gives no such protection, and keeps no record of a recovery whose shards were all recovered again.
A copy from between two such recoveries then counts as a fork.
