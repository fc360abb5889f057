# Open: the packaged HAProxy settings reset a slow reader

An independent test of clients found this. A client that leaves its receive buffer full for 6 s gets a reset, although its host answers.

## Cause

`tcp-ut` sets `TCP_USER_TIMEOUT`, which limits both unacknowledged output and a closed receive window. It keeps
[abandoned writes](retransmitted-writes.md) from arriving after a partition.

## Failed attempt

With `clitcpka-cnt 5` instead of `tcp-ut`, the slow reader got its reply. But unacknowledged output suspends keepalive probes, so a removal
applied after a partition of 10 s: `test_write_is_not_applied_after_a_partition[True-client-proxy]` failed.
A longer `tcp-ut` admits such a write too, and `timeout client` would disconnect idle clients; both by reasoning.

The 10 s take precedence, so the setting stays. `test_proxy_keeps_a_client_that_reads_its_replies_late` is the expected failure.
