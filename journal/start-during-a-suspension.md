# Open: a node that starts during a suspension refutes it

An independent test of timeouts found this. One node was down, and started while the other two were suspended for 12 s with stopped
monotonic clocks. They resumed one second apart, and a pending removal applied after 13 s.

A restarted node counts at most 5 s of downtime. After 3 s without a peer, it answers that its clock has not jumped, so the first node to
resume trusts its stale cluster time.

A restarted node could refute no jump until a peer has confirmed its time. That has not been attempted.
`NodeThatStartsDuringASuspensionDoesNotRefuteIt` is the expected failure.
