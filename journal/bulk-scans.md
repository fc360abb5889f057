# Many edge types and long forward lists

Figures are from three alternating runs of three nodes on one machine of 8 cores.

## Types

Keys are ordered by vertex and then by type, so enumerating one type reads the keys of all. With 100
empty types, a backup of 300,000 edges took 5.0 to 6.0 s in release 0.1. It now takes 0.4 to 0.5 s.
With merged scans but without this change it took 36 s, in one run on a busy machine.

`EDGE.LISTS` enumerates all types at once. Streaming them all would need an open backup file and a
balance table for each type. Instead the tools keep up to 4M vertices, and give each type that does not
fit its own pass. Many large types therefore still multiply the enumeration.

## A forward hub

Each link of a page with properties needs a lookup in the edge index, then in dependent rounds of 128.

| Export of 1M edges of one source | Time |
|---|--:|
| Release 0.1 | 3.6 to 5.5 s |
| 16 ranges pipelined on one connection (one run, on a busy machine) | 1.44 s |
| 64 ranges shared by all connections | 1.16 to 1.33 s |
| With the index blocks of 16 edges prefetched together | 1.09 to 1.16 s |
| With their binary searches interleaved too; not kept | 1.10 to 1.13 s |

The same edges in short lists take 0.33 s. The sub-partitions of a list share one reactor on each node,
and the index lookups were the largest part of its profile.

## Pages with properties

Rounds of 128 links bounded the memory for values of 64 KiB, so a page of 10,000 took 158 dependent reads
whatever its size. At a round trip of 30 ms it missed its deadline, and so did `backup`.

| Option | Assessment |
|---|---|
| Size a round by the mean so far | Small values followed by large ones could return 640 MiB. |
| Also let each shard return at least one value | The excess grows with the number of shards. |
| **Divide a byte budget among the requests.** A value that does not fit is answered with its size. | The next round reserves that size, so the bound is exact, and so is a credit error. |

A page now reads its links once, then 128 values, then normally all others, in parallel requests of 256. An
uncached value used to cost a request of its own. A request now waits for its first edge while the others
load. The single request for a forward list used to give up at 256 KiB, and now carries the page's credit.

Median ms for a cached page of 10,000, in three alternating runs of three nodes of two cores, on a shared
machine with a load average of 16:

| List, bytes of properties | Before | After |
|---|--:|--:|
| `OUT`, 8 | 5.6, 5.1, 4.8 | 2.9, 2.9, 3.0 |
| `OUT`, 100 | 49, 42, 48 | 4.7, 5.0, 5.9 |
| `OUT` with `ASC`, 100 | 54, 46, 44 | 17, 15, 14 |
| `IN`, none | 48, 44, 42 | 6.2, 5.2, 7.4 |
| `IN`, 100 | 74, 69, 99 | 12, 8.1, 15 |

The first row took one request before too, and gains from prefetching 16 keys together. At a round trip of
30 ms the fourth row took 284 and 565 ms.
