# Open: copied disks wait for a decommissioned node

The simulator found this with seed 940000238 of commit 7c65671.

**Symptom.** A node was decommissioned and stopped, and 46 ms later the other three disks were replaced by current copies. No shard served again.

**Cause.** A restored majority waits for every member in its node's metadata cache. The saved cache lacked the removal, and only the
metadata shard, which waited too, could supply it.

**Status.** No fix has been attempted. `shard recover` restores the service. The wait could also skip a node whose removal is in the local
replica of the metadata shard. `KnownIssueCopiesFromJustAfterADecommissionWaitForThatNode` is the expected failure; copies that are 5 s later serve.
