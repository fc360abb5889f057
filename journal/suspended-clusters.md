# Writes outlived a suspension of all nodes

The fix for [paused nodes](paused-node-writes.md) left this open. A hypervisor can stop a guest's monotonic clock.
If that happens to all nodes at once, cluster time stops too, and pending writes apply when they resume.

Only the wall clocks show it, as a forward jump against the monotonic clock.

| Option | Assessment |
|---|---|
| Add every jump to cluster time | One corrected clock would fail the writes in flight on all nodes. Not built. |
| **Add it unless a peer has seen no jump** | Such a peer has kept running, and its response carries the right cluster time. |

`SuspensionDetector` asks up to eight peers after a jump of 1 s or more, and its reactor defers all requests until it
has decided. Reads wait too, because they must include the expired writes that were already proposed. Cluster time
advances by the jump, up to an hour, because a node that was suspended later has writes that expire later.
If no peer responds, the requests wait for a write's lifetime instead, so a
partitioned node cannot disturb its cluster later. An earlier release refuses the call, which counts as no jump, so it
needs no cluster version.

In the first version a peer reported any jump of its last 5 s. An independent test then got a late write from
suspensions that began 6 s apart, and refusals from clocks that were corrected 2 s apart. A peer's jump now counts
unless it was refuted, and if it fell anywhere within the asking node's suspension.

`SuspensionTest` has the tests.

## Cost

A jump of one clock delays that node's shards by a round trip, or by 5 s if it reaches no peer. A jump of all clocks,
or of the only node's, fails the writes in flight. Each reactor reads the wall clock in every iteration that has a
request, and four times a second; that was not measured.

## What cannot be fixed

If the wall clocks stop too, and are corrected only later, the nodes' inputs at the resumption equal those of an execution
without a suspension, in which the write must apply. If only some are right at once, the inputs equal those of a step
of these clocks, which must cause no error. `WriteExpiresInASuspensionThatAlsoStopsWallClocks` is the expected failure.

Giving up availability does not help. Counting every jump would fail writes at each step of one clock, and a leader whose own
clock is still behind would still commit its pending writes before it hears of the jump. With no clock ahead, only refusing
every write is safe. This is by reasoning. Stop the nodes before a suspension, or have the hypervisor correct the clocks before they run.

## A counted jump confirmed a later one

An independent test stepped all clocks by 2 s, and 20 s later one of them by 1 h. The first step confirmed the second, and the
writes in flight on all nodes got `UNAVAILABLE`. A peer that has counted its jump now reports none, because its response
carries the corrected time. That costs nothing. `StepOfOneClockAfterACommonJumpLeavesClusterTimeUnchanged` is the test.

## Cluster changes started before the decision

An independent test found this by reading. A cluster change carries no expiry, and its deadline was checked before the
suspension had been counted. It now waits for the decision, like other requests.
`test_cluster_change_expires_while_all_nodes_are_suspended` is the test.
