# A quick restart expired other nodes' writes

**Found by** an independent test of membership.

**Symptom.** After 13 idle seconds, a node was killed under load and started at once. Writes on the other
nodes got `INDETERMINATE` within a second.

**Cause.** A restart adds its downtime to the stored cluster time. An idle node saves no progress record,
so the idle period counted as downtime, and all peers adopted a time 5 s ahead.

**Fix.** A node saves one last record that says that it is idle, and another if cluster time jumps. The
time from that record to the last logged entry counts as uptime. Doing so for every record would mistake a
jump for uptime, and let expired writes commit.

**Tests.** `DiskTest.QuickRestartAfterAnIdlePeriodDoesNotAdvanceClusterTime`, `ClusterTimeEstimateTest`.

**Cost.** One small file write when a node becomes idle. A jump in the second before an idle node's first
write and crash still counts as uptime.
