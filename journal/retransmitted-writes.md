# Abandoned writes applied after a partition

An independent test of the clients found this. The previous release has it too.

## Symptom

Packets from `purge` to one node were dropped for 20 s. The tool failed over, waited 10 s for its unanswered writes and
exited 0. Seven seconds after the partition ended, 56 edges that had been added since were gone. `import` likewise brought
back removed edges, and any Redis client's write could apply after the promised 10 s.

## Cause

A kernel retransmits undelivered bytes for minutes, even after their socket is closed and its process has exited.
The node kept the connection, and took them for new commands.

## Fix

- A node probes each client connection after 1 s of silence, and ends it after 6 s.
  Later bytes then get a reset. A host that answers but does not read is unaffected, which rules out `TCP_USER_TIMEOUT`.
- A node's listeners give up an incomplete handshake after 3 s, because its client may already have sent a write.
- `packaging/haproxy.cfg` also probes its clients. HAProxy offers only `TCP_USER_TIMEOUT`, so it also disconnects
  a client whose receive window stays closed for 5 s.
- The C++ client closes with a reset, which discards its undelivered bytes.

Linux doubles its retransmission delay from 200 ms, so after a shorter partition the bytes arrive within about 6.5 s of being sent.

## Tests and cost

`test_client_partitions.py` cuts each of the three links, with and without a lost reply, and kills a tool.

A partition of 4 to 6 s now costs a client its connection. An idle connection takes two small packets every second.
With 2 s and 5 s, an independent test lost 85 of 200 idle connections in an outage of 3 s, which `test_connections_outlast_a_short_partition` now covers.

## Open

An independent test of the fix found the handshake case, and three that remain. Each is an expected failure in the same file.
`DEADLINE` prevents all three for an edge write, and so does a close with a reset, as in the C++ client.

| Case | Why the receiving host keeps the connection |
|---|---|
| The link drops only large packets. | Its probes are answered, so the client looks idle. |
| The client has left replies unread for seconds before the partition. | Linux replaces keepalive probes with window probes, whose interval doubles. Closing such connections after 6 s would break slow readers. |
| The partition starts within a handshake with HAProxy. | That machine's `net.ipv4.tcp_synack_retries` allows 63 s. |
