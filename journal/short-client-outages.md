# The manual overstated the outage that a connection survives

An independent test of the keepalive settings found this. An outage of 3.8 s closed 20 of 20 busy connections, and one of 3.6 s did so behind
HAProxy; none closed at 2.9 s. The manual said 4 s.

Unacknowledged output suspends the probes, and its retransmissions follow at about 3.3 s and then 6.6 s, which is after the timeout of 6 s. A longer
timeout would let [retransmitted writes](retransmitted-writes.md) apply late, so this is a cost of that fix. The manual now says 3 s. No test checks the figure.
