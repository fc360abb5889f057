# Rolling restarts without client errors

## Problem

Release 0.1 failed clients in three ways during a planned restart. `test_rolling_restart.py`
reproduces each with that release.

- A draining node answered `UNAVAILABLE` to commands that it had read.
- It closed sockets with replies in their send buffers. One more command caused a reset, which
  discarded the replies of applied writes. `QUIT` had the same defect.
- `/readyz` was 200 without a reachable majority and before the node had caught up, so a rollout that
  was gated on it stopped a second replica of the same shards.

## When to close a connection

RESP has no message that asks a client to leave, and the documented settings forbid resending. So a
command that crosses the close fails. The node can only choose the moment, and the best is the one at
which a client gets its last pending reply. `TCP_CORK` puts that reply and the FIN into one packet.

These are the errors in nine restarts behind HAProxy 2.6, with six connections for each row and no
renewal, in one run on a busy machine:

| Client | Load of a connection | Closes | Errors |
|---|---|--:|--:|
| redis-py 4.3 | Back to back | 26 | 0 |
| redis-py 4.3 | 5 ms between commands | 26 | 0 |
| ioredis | 5 ms between commands | 26 | 0 |
| node-redis | 5 ms between commands | 27 | 0 |
| ioredis | Back to back | 31 | 31 |
| node-redis | Back to back | 26 | 26 |
| ioredis | Four concurrent loops | 33 | 132 |
| node-redis | Four concurrent loops | 26 | 104 |

redis-py polls its socket before each command. A Node.js loop sends its next command from the reply's
callback, before the event loop reads the end of the stream, so no moment is safe for it. The gain of
corking by itself was not measured.

| Option for busy clients | Verdict |
|---|---|
| Let the client resend | Safe after a drain, but a client cannot tell a drain from a crash. |
| A special error that triggers ioredis's `reconnectOnError` | Helps one library, and gives the others the error that was to be removed. |
| Renew connections more often than the shutdown delay | Chosen. The node then closes no busy connection. It costs the application a timer. |

The default delay is 0, because it helps only behind a balancer, and its right value depends on that
balancer's checks.

A closing connection lingers until the kernel reports its output as acknowledged. A fixed 250 ms, as
after a protocol error, would still lose the replies of a client that reads late.

## What ready means

| Option | Verdict |
|---|---|
| Local replica state alone | Idle groups send no heartbeats, so a follower knows neither its lag nor whether its leader has a majority. |
| The cluster is healthy | One failed node would remove every node from the balancer. |
| The cluster status for each probe | Every node would query every other, several times a second. |
| Nine sampled leaders for each probe, and the cluster status only until the node has caught up | Chosen. |

The catch-up result is kept because splits and elections make single replicas lag briefly, which must
not remove a node from the balancer. Unavailable shards are exempt: otherwise one lost shard would keep
every restarted node of a three-node cluster out of service. The cost is that `/readyz` does not
replace `ok-to-stop` while another node is down.

In the run above a node was ready 0.5 to 1.5 s after its start, and exited 0.1 to 0.3 s after its
delay. The probe was not measured in a large cluster.

## A false refusal of `ok-to-stop`

A fault test once failed because `ok-to-stop` named two shards of a healthy cluster, both created by
splits. A follower counts as lagging until it acknowledges the first entry of a term. Polling the
command during 15 splits reproduced the refusal in one of three runs. It now repeats a refused check
for 500 ms, and approves as soon as one whole status permits the stop.
