# A link that dropped only large packets failed requests

An independent test of replication dropped the packets of over 1,500 bytes between two of three nodes. A sixth of
all requests failed until the fault ended, whereas none fails if the link drops everything.

By reading, heartbeats are small and pass. The stalled data connection ends its session after 3 s, a new one opens
at once, and the router never sees the leader down for long enough to use another node.

After such a stall, `PeerManager` now neither opens nor accepts a session with that process for 2 s, doubling up to
16 s. The link is then simply broken, which the router and Raft already handle. The delay stays at 2 s while another
peer is down, because a majority may then need the link. An independent test found that the first version missed a
peer that was down already, which prolonged an outage by 16 s.

`tests/faults/test_partly_broken_link.py` failed before the fix.

Each new attempt on a link that is still broken delays its requests by 2 to 3 s. A handshake with large messages
would avoid that, but changes the peer protocol, and was not built. A link that stalls for another reason returns 2 s later
than before, and a repaired one up to 16 s later.

An independent test then found that `EDGE.ADDMANY` got `INDETERMINATE` at each stall. Its request expired after 3 s,
before the stall was detected, so it could not be resent. A stall is now detected after 2 s, and the same file has the test.
The cost: a reactor that is blocked for 2 s, instead of 3 s, loses its node's sessions. A lifetime of 4.5 s was tried first, but
then a bulk write that waits for the memory of earlier outcomes expires.
