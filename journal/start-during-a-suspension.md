# A node that started during a suspension refuted it

An independent test of timeouts found this. One node was down, and started while the other two were suspended for 12 s with stopped
monotonic clocks. They resumed one second apart, and a pending removal applied after 13 s.

## Cause

A restarted node counts at most 5 s of downtime. After 3 s without a peer, it answered that its clock had not jumped, so the first node to
resume trusted its stale cluster time.

If a majority starts during the suspension, it also elects leaders with that stale time. They have seen no jump and defer nothing,
so they applied a write that the resumed node sent before its decision.

## Fix

- Only a peer whose process had a session with the node before the jump can refute it. Any other response confirms the jump.
  The stored peer records extend that knowledge across the node's own restart.
- The router sends no write until the jump is decided.

A minimum contact time for the restarted node was rejected by reasoning: two restarted nodes would give each other that contact.
No message or format changes.

## Tests and cost

`NodeThatStartsDuringASuspensionDoesNotRefuteIt` and `MajorityThatStartsDuringASuspensionAppliesNoExpiredWrite` in `SuspensionTest`
fail without the fix. The original case now gets `UNAVAILABLE`, and keeps the edge.

A step of one clock counts as a suspension, and fails the writes in flight, if every peer that responds is a process that the node first
reached after the step or up to 250 ms before it. After any step, the node's writes wait for a round trip and up to 50 ms.
Each attempt of a write checks the clocks; that was not measured.

## Open: a step of one clock fails writes on all nodes

An independent test of this fix stepped one clock by 30 s: on a node that had just joined, and on one that was down or paused while
its peers restarted. In each of six runs, the other nodes answered 43 to 200 writes with `UNAVAILABLE`; before the fix, none.
The node knows no peer process from before the step, so peers that saw no jump confirm it.

The fix stays, because a late write is worse than a refused one. Letting a peer refute if its process is older than the jump's duration
was not attempted. `StepOfAClockThatMissedThePeersRestartsLeavesClusterTimeUnchanged` is the expected failure.
