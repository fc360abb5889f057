# The Node.js snippets returned wrong replies and ended the application

An independent test of the connectors found these faults in the snippets of `docs/clients.md` and
`docs/deployment.md`. The project's tests ran an improved copy, so they missed them.

| Symptom | Cause |
|---|---|
| After 20 s of dropped packets, node-redis returned the replies of other commands. | The timer called `destroy()` and `connect()` on a client that was reconnecting. The earlier loop continued, so two sockets fed one reply queue. |
| A node's restart ended the application. | There was no `error` listener. |
| A freeze near a renewal ended it too. | `destroy()` throws on a closed client. |
| ioredis failed commands at each renewal. | `quit()` overtakes the commands that wait for an automatic pipeline. |
| ioredis took 12 s to detect a frozen node, and dropped a new connection 6 s after a kill. | `socketTimeout` starts when a command is sent, and its timer outlives the socket. |

**Fix.** A library client now has one socket in its life: its reconnection is off, and `createConnection`
creates another client for the next command. The timeout belongs to the command. A renewal destroys the old
client only after its commands have settled, and holds later commands until then, so it keeps their order.

**Tests.** `test_node_clients.py`, `test_client_snippets.py` and `test_rolling_restart.py` read the snippets
from the documents. `test_replies_match_their_commands_after_an_outage` fills the backlog of a stalled proxy, so that
connection requests are dropped without root. With the old function behind the new interface, both
node-redis protocols got a handshake's reply for an `ECHO`.

**Cost.** A timer and a few promises for each command, and one round trip of delay at a renewal; not
measured. The throughput table in the document is for the bare clients. While a node is down, commands fail
at once instead of waiting in the library's offline queue.
