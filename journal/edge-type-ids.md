# Edge type IDs

An independent test of the operator's procedures found this.

## Symptom

After a restore from snapshots or `shard recover`, `EDGE.CREATETYPE subscribe` made 200 acknowledged
`block` edges read as `subscribe` edges. A node that returned after a recovery read and wrote
`subscribe` edges under the name `block`.

## Cause

A type's ID was its index in the metadata shard's list. That shard can be rolled back while the graph's
shards and the nodes' caches are not, and it then assigned the index again. A cache also dropped its own
names when it received the shard's next list.

## Options

These were compared by argument.

| Option | Weakness |
|---|---|
| Merge the caches' names before a creation | The only node that knows the name can be down, or none may know it. |
| Serve only after reconciling with the metadata shard | A restart would depend on that shard. |
| Random IDs | A type that is created again would not get its edges back. |
| Scan the graph for the ID | The type follows the vertex in a key, so this reads every list. |
| A wider ID | Every stored key would change. |
| A hash of the name | Keys have 16 bits for it. |

## Fix

From cluster version 4 on, a new type's ID is a hash of its name in 1,024 to 65,535, which no index
reaches, or the next free ID. Existing types keep their indexes. `EDGE.LISTS` translates IDs to indexes of
`EDGE.TYPES`, so its reply is unchanged.

A cache keeps a name that a received list lacks. Each reply of the metadata shard has a fingerprint of its
names. A node whose names differ sends them, with their IDs, and has the shard renumber its changes. Each
node makes that comparison after its start and after every change of its names.

## Collisions

With only the hash, a new name got a lost type's edges for 1 in 64,512 pairs. From cluster version 5 on, a
creation first logs the ID with a 64-bit hash of the name in every graph shard, and tries the next ID if a shard
has another name for it. A shard with an edge therefore has the record. All shards are compared before any
records it: one that had lost its record would otherwise take the new name, and later refuse the old one.

No fix is possible for a type that an earlier release created, because its name is stored only in the lost metadata.
Giving its index to the next new name, as that release did, is the original bug. `EDGE.CREATETYPE name INDEX n`
lets an operator supply the missing fact. Until the cluster version has risen, older replicas must compute the same
list, so two types that are both created below version 4 can still share an index.
`UpgradeTest.NewNameAvoidsTheIdOfALostNameBelowVersion4` is the expected failure.

Sending the cached names with every creation was tried first. An independent test drove a 128 MiB node to
291 MiB with it, so a creation now only waits for the comparison.

## Tests and cost

`tests/integration/test_edge_type_recovery.py`, `tests/faults/test_edge_type_faults.py` and
`src/cluster/name_registry_test.cc`. The metadata gains a list of IDs. Each node reads the metadata shard
once more at its start and for each new type. `EDGE.LISTS` searches the IDs for each list; that is
unmeasured.
A new type takes two log entries in each graph shard, and is `UNAVAILABLE` while one of them is.
