# Open: a link that drops only large packets

An independent test of replication dropped the packets of over 1,500 bytes between two of three nodes. A sixth of
all requests failed until the fault ended, whereas none fails if the link drops everything.

By reading, heartbeats are small and pass. The stalled data connection ends its session after 3 s, a new one opens
at once, and the router never sees the leader down for long enough to use another node. A fix would keep routing
around a peer for a growing time after a stall. It was not attempted.

The expected failure is in `tests/faults/test_partly_broken_link.py`.
