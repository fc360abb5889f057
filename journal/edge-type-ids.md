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

## What remains

If a type is lost and a new name has the same hash, the new type gets its edges: 1 in 64,512 pairs. Nothing
that runs knows the lost name then, so only the scan or the wider ID could exclude it. Two types that are
both created below cluster version 4 can still share an index, because older replicas must compute the
same list. For the same reason, a lost type from below that version does not get its edges back if it is
created again above it: nothing records which index it had.

Sending the cached names with every creation was tried first. An independent test drove a 128 MiB node to
291 MiB with it, so a creation now only waits for the comparison.

## Tests and cost

`tests/integration/test_edge_type_recovery.py`, which has the collision as an expected failure, and
`src/cluster/name_registry_test.cc`. The metadata gains a list of IDs. Each node reads the metadata shard
once more at its start and for each new type. `EDGE.LISTS` searches the IDs for each list; that is
unmeasured.
