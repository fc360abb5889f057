# A clock step during a quick restart failed writes on other nodes

An independent test of the front end confirmed it. A node restarted at once, with its wall clock 10 s ahead. In two of
four runs, about 50 writes on the other nodes got `UNAVAILABLE`. None of them applied.

The step counted as [downtime](write-expiry.md#downtime), so cluster time jumped by up to 5 s on every node.

The wall clock must count when all nodes were suspended while this one was down. So before its replicas start, the node
now asks up to eight peers about a downtime of 500 ms or more that only the wall clock shows. It counts that downtime unless
one of them is still the process that it remembers, and has no undecided jump. An earlier release refuses the call, so the
downtime counts and no cluster version is needed. Until then the node refutes no [jump of a peer](suspended-clusters.md).

`JumpDuringAQuickRestartLeavesClusterTimeUnchanged` in `SuspensionTest` fails without the fix, and
`SuspensionDuringARestartOfAllNodesCountsAsDowntime` covers the other outcome.

Such a start takes up to 500 ms longer. A reboot in under 5 s still advances cluster time by the difference, with or without a
clock step, because a new boot ID counts as 5 s. `QuickRebootLeavesClusterTimeUnchanged` is the expected failure.
