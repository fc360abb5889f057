# Peer transport

## Problem

Shards have no heartbeats, so Raft resends and elects only when the transport says that a peer was
down. Every possible loss must therefore produce an event, and a healthy peer should not. The choices
below come from reasoning and from the simulated faults in `src/rpc/transport_test.cc`; the rejected
options were not built. Throughput experiments are in `threading-model.md`.

## Sessions

Independent one-way connections are the simplest design. But an event for one of them says nothing
about the others, and each direction needs TCP acknowledgments of its own.

Instead two nodes share one **session**: a control connection for heartbeats, and links that open on
demand, one for each reactor index and channel. Any failure closes all of them, so both nodes see
Down. Only the session's initiator opens links, which makes them bidirectional without a race. If
both nodes start a session at once, that of the smaller node ID prevails.

## Liveness

- **Timeouts count ticks, not time.** After a 20 s pause, a comparison of clocks would declare every
  peer silent before reading a socket. A pause is one tick.
- **Heartbeats have no replies.** Each node asks for an interval and both use the shorter one: 100 ms
  for watched peers used in the last 6 s, 300 ms if only one of those holds (`scaling.md`), and otherwise none. That is half the
  packets of mutual pings. In a one-way partition the node that hears nothing closes the session.
- **Heartbeats list the bytes sent on each link.** A link in retransmission backoff, or a blocked
  reactor, would otherwise look healthy. Unreceived bytes without progress for 3 s end the session.
- **A node with a stalled log disconnects itself.** A flag in its heartbeats would leave it sending
  as a leader while its peers hold it to be down. With a fixed 2 s limit, disks that all need 5 s per
  sync would lose every acknowledgment, so the limit doubles after each stall and returns to 2 s
  after 3 s of progress.
- **Idle sessions close without an exchange.** A node closes one after 60 s, and both treat an end
  after 30 idle seconds as harmless. A reactor whose message raced with the closing reports Down.

An idle node used 0.64% of a core with 10 watched peers and 1.02% with 20
(`rpc_benchmark --nodes 21 --outstanding 0 --duration-ms 4000`, one run each, AMD EPYC guest).
Those nodes tick in phase, which saves wake-ups, so separate processes may use more.

## Nodes that are not yet members

A member can send Raft messages to a node that has not yet learned its cluster ID. Resetting the
session would report the loss, but would also fail the call that delivers the ID, possibly forever.
So each frame carries the sender's cluster ID, the receiver answers such a message with a refusal,
and 50 ms later the sending reactor alone reports Down and Up.

## Old stores

A durable log position in heartbeats only would miss the acknowledgments of the last 100 ms. Every
frame carries it, for 8 bytes. A refused handshake leaves the remembered position unchanged.

## Clock rate

Heartbeats carry the sender's monotonic time. A delayed heartbeat distorts two consecutive 5 s
windows in opposite directions, so a deviation counts after three windows with the same sign. A node
exits if that holds for most of its peers and at least two: one peer cannot show whose clock is wrong.

## Known limits

- Reactor 0 runs the handshakes and heartbeats. If it blocks for 1 s, the node appears down.
- The secret authenticates the handshake only. Protection of later frames needs TLS.
