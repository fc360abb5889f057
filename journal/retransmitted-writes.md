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

- A node probes each client connection after 2 s of silence, and ends it once the other host has not answered for 5 s.
  Later bytes then get a reset. A host that answers but does not read is unaffected, which rules out `TCP_USER_TIMEOUT`.
- `packaging/haproxy.cfg` does the same for its clients. HAProxy offers only `TCP_USER_TIMEOUT`, so it also disconnects
  a client whose receive window stays closed for 5 s.
- The C++ client closes with a reset, which discards its undelivered bytes.

Linux doubles its retransmission delay from 200 ms, so after a shorter partition the bytes arrive within about 6.5 s of being sent.

## Tests and cost

`test_client_partitions.py` cuts each of the three links, with and without a lost reply, and kills a tool.

A partition of 5 s now costs a client its connection. An idle connection takes two small packets every 2 s.
