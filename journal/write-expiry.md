# When an unanswered write can no longer apply

A write carries an expiry in cluster time, which is the greatest monotonic time that a node has
measured or received. Two promises rest on it: a write settles within 10 s, and it does not overtake
the next write of its pipeline. Release 0.1 broke both.

## Downtime

Cluster time stands still while every node that knows a write is down, so a restart adds its downtime.
Release 0.1 took that from the wall clock. With that clock set back by seven minutes, an edge was
absent 23 s after its write and present at 26 s.

| Option | Verdict |
|---|---|
| Always add a write's lifetime, 5 s | Safe, but each quick restart would advance the whole cluster's time and expire the writes in flight. `KV` writes, and edge writes that a failover had resent, would fail during a rolling restart. |
| Take the time from peers | No evidence. In the failing case the peers had been down for longer, and their time was behind the write's. |
| Use the monotonic clock while the kernel's boot ID is unchanged, and otherwise add 5 s | Chosen. A process restart counts its real downtime, and a reboot usually takes 5 s anyway. |

The first two were rejected by reasoning and not measured. The wall clock can still lengthen a
downtime, which is safe, but never shorten it. A missing record also counts as 5 s.

The old estimate had a second error. It added the record's age to the record's cluster time, so a
jump of cluster time in the second before a crash hid as much downtime. At most 2 s of the time
between the record and the last log entry now count as uptime.

The cost: a machine that reboots in under 5 s, or has no boot ID, advances cluster time by the
difference, and the writes in flight at that moment can fail.

## Early `INDETERMINATE`

A connection starts the next write of an edge when the previous one has its reply. If that reply was
`INDETERMINATE` before the expiry, a delayed attempt could still apply afterwards. Four paths replied
early: a refusal of the resent attempt, a shard that had been unreachable for 5 s, a proxy that gave
up, and the last 1% of the timeout.

Holding the error until the deadline would be enough, but replies are ordered, so it would stall the
connection for up to 5 s. The router and the edge writer resend instead, with the same request ID,
so the write gets its real outcome as soon as the shard takes it.
