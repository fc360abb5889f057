# Every shipped client gives its writes a deadline

A link dropped packets over 1,400 bytes for 14 s, and a `KV.PUT` applied 27 s after it was sent, over a newer value. A
node cannot bound this, because its keepalive probes were answered and the command looked new. `KV` writes,
`EDGE.ADDMANY` and `EDGE.REPAIR` had no `DEADLINE`, and no shipped tool set one.

The state machines needed no change. Every write already carries an expiry, which `DEADLINE` only shortens.

| Question | Choice | Rejected |
|---|---|---|
| Whose clock | The connected node's, from `TIME`, plus the client's monotonic time since. | The client's wall clock: one that is 5 s behind could never write, and one that is ahead is unprotected. |
| Error of the estimate | It counts from the arrival of the reply, so it is behind by up to one round trip, which is safe. | The midpoint of the round trip, which can be ahead. |
| A step of the node's clock | A new sample after 10 s, and after a refusal. A forward step fails one attempt. A backward step lengthens deadlines for up to 10 s. | A deadline in cluster time, which needs a second option beside the released one. |
| Who appends it | `Client::execute`, at each attempt, so that no tool can forget it. | Each call site, where a retry would reuse an expired deadline. |
| A command that has one | The node takes the earlier. | Parsing options in three clients: a value can be the word `DEADLINE`. |
| Its length in C++ | 10 s, the time for which tools already wait after an unanswered write. | 5 s. A node allows 5 s from arrival, so a bulk batch on a slow link would have had less time than before. |

The Node.js package shares its connection, so `TIME` can wait seconds behind slow writes. Using that reply directly would
make all deadlines too early. A sample therefore only clamps the previous offset between its two bounds.

An incomplete command gets no option: `KV.CAS key DEADLINE 123` would be a valid swap.

`test_write_deadlines.py` withholds one write of `restore`, `import` and `purge` in a proxy, and delivers it after a newer
write. All three applied in the previous release. The cost is one round trip every 10 s on a writing connection.

## Open

`EDGE.ENDREPAIR`, `EDGE.CREATETYPE` and the `ADMIN` commands take no deadline. The load driver of `bench` sets none,
so that it measures what a stock client sends.
