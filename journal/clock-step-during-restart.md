# Open: a clock step during a quick restart fails writes on other nodes

An independent test of the front end confirmed it. A node restarted at once, with its wall clock 10 s ahead. In two of
four runs, about 50 writes on the other nodes got `UNAVAILABLE`. None of them applied.

The step counts as [downtime](write-expiry.md#downtime), so cluster time jumps by up to 5 s on every node. By reading, a
reboot in under 5 s does the same.

The wall clock must count when all nodes were suspended while this one was down. A fix would let
[`SuspensionDetector`](suspended-clusters.md) decide, and have a starting node answer its peers before its stores exist.
Without the latter, writes could apply late. It was not attempted.

`SuspensionTest.JumpDuringAQuickRestartLeavesClusterTimeUnchanged` is the expected failure.
