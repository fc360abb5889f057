# Redis Cluster discovery, and the Python and Node.js packages

Stock clients hung or failed when their node died, and the manual had a 45-line wrapper without failover that also decoded
`PACKED` pages as UTF-8.

## Slots

Redis hashes a key with CRC16, and vertices are stored in the order of SplitMix64, so a CRC16 slot spans all nodes. Storing by
CRC16 would need a full reload. Instead a slot is the top 14 bits of the stored hash, and a client adds a tag whose
CRC16 is that slot. Three letters or digits cover all 16,384, which a test checks.

- No node replies `MOVED`, which would reorder pipelines. The price: node-redis 5.12 reloads its slots only after `MOVED`, so it
  never leaves a dead node. 6.4 does. redis-py 4.3.4 fails in its own `deepcopy` when it reloads; 7.4 works.
- Giving a dead leader's slots to a live replica has a trap. An isolated node sees itself as the only live one, and would
  claim every slot. It refuses instead, if it sees the majority of no shard.
- `cluster_state` stays `ok` beside an unavailable shard, because ioredis sends nothing while it is `fail`.
- A write has one key, its source. With two, clients refuse it as a cross-slot command.

## The packages use plain connections

The first plan was to wrap the stock cluster clients and tag each vertex. But those of redis-py and ioredis resend writes after a
disconnect, ioredis routes unknown commands randomly, and two tested releases do not fail over. So the packages take only
the protocol, sockets and TLS from redis-py and ioredis, and look up the slot themselves. They therefore send no tags, and export
`tag_vertex` for users of stock cluster clients.

They read `CLUSTER SHARDS`. A range takes about 14 bytes there and 85 in `CLUSTER SLOTS`, and the reply lists the nodes without slots,
which made a timer for forgetting nodes unnecessary.

## A frozen node in 2 s

A running node can take 5 s to reply, so a 2 s timeout would turn slow writes into unknown outcomes. After 250 ms of silence
the client sends `PING` on a second connection, and gives up if that takes 1 s.

- Only a timeout counts. A stopping node refuses new connections while it still answers the old ones.
- Any reply counts, also `NOAUTH`, so the probe needs no password hash.
- Node.js counts timer ticks and not time. After a blocked event loop, timers run before sockets are read.
- Python wraps the socket, so that a blocked send and half a reply are covered too.

With four workers for each package that add edges and read degrees on three nodes, the longest request took 1.26 s in
Python and 1.25 s in Node.js after SIGSTOP, and 27 ms after SIGKILL (one run each). With 18 nodes and only reads, it took 1.25 s and 1.15 s
after SIGSTOP, and every node had dropped the frozen one from its slots after 1.1 s.

## A rolling restart without resending

A stopping node executes nothing after its last reply, but its close looks the same as a crash.

| Option | Verdict |
|---|---|
| Renew connections on a timer, behind a balancer | The old wrapper. It needs a shutdown delay. |
| Poll a "stopping" flag | Leaves a race, and needs the delay too. |
| Send a last error to every client | An unsolicited reply is an error of the protocol state in stock clients. |
| Send it after `CLIENT CAPA closing` | Chosen: nine lines in the server, like `GOAWAY` in HTTP/2. |

Resent commands must not be overtaken. In Node.js all commands in flight for a slot share one connection, and a change of node
waits until they have finished or returned. A write with an unknown outcome can still apply after a later one, until its
deadline. Holding later writes for those 5 s would break the 2 s, so the manual tells the caller to wait where it matters.

## Throughput

The manual has the figures. On loopback with all nodes on one CPU, routing changed the pages of pipelines by -17% to +39% in three series of runs, which
is within the spread of single runs, and saved no CPU on the nodes: three small batches cost as much as the hop. Pipelining cut their
CPU time for a page by a factor of 5 to 13. Routing on a real network is not measured here.

A second client for writes raised pages from 18,000 to 22,000 a second with the data in memory, and from 8,300 to 21,000 with it on a disk.
