# Edge-triggered polling

Asio's event loop called `epoll_ctl` each time that a reactor waited for a socket to become readable. That was 1.7% of
the profile of a cached graph.

`Poller` replaces that loop. It registers each descriptor once, edge-triggered, and remembers its readiness until a
system call exhausts it. Connecting, termination signals and asynchronous disk reads use it too.

The change was not timed by itself. Together with [read pacing](client-read-pacing.md), kernel time fell from 1.91 to
1.57 µs per operation, in the setup of [cheap Raft groups](cheap-raft-groups.md#results). It was not measured
with the emulation of a large cluster.
