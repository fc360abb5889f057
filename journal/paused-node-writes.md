# A paused or suspended node ran its pending writes late

Independent tests of client histories and of replication found it. After a SIGSTOP of 20 s, a node ran the
rest of a slowed pipeline. After an emulated suspension of 15 s that stopped its monotonic clock, it ran
98 waiting writes, and a removed edge returned.

## Causes

Only a completed read checked for a pause, and a stalled connection had no read in progress.

Deadlines were monotonic times. A write got its expiry in cluster time only when it started or was
retried, which was after the peers had corrected that time.

## Fix

`PollMonitor` records long pauses. A stalled connection and a waiting request check for one before they
continue.

A write's deadline is now fixed at its arrival, in **uptime**: the cluster time that has passed since the
node started. `kv::WriteDeadline` carries it to every attempt. Plain cluster time was rejected by
reasoning: it jumps when a starting node first hears from its cluster, which would refuse the first writes
of each new or restarted node. Of that one jump, uptime counts only what the wall clock confirms.

If the monotonic clocks of all nodes stop together, so does cluster time. Only wall clocks, which may jump,
can [show that](suspended-clusters.md).

## Tests

`test_paused_node_closes_a_slowed_pipeline_without_running_it`, which fails without the fix;
`WriteExpiryTest.CountsASuspensionThatTheMonotonicClockMisses`;
`EdgeProtocolTest.DoesNotRenewExpiryOfWriteWhoseSenderWasSuspended`; and
`ClusterTimeTest.UptimeCountsEveryJumpButThatOfTheStart`.

## Cost

A node cannot tell its own suspension from another jump of cluster time, such as that of a machine that
reboots in under 5 s. Edge writes in flight then lose that much time, where they used to be retried.
