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

Each link of a page with properties needs a lookup in the edge index, in dependent rounds of 128.

| Export of 1M edges of one source | Time |
|---|--:|
| Release 0.1 | 3.6 to 5.5 s |
| 16 ranges pipelined on one connection (one run, on a busy machine) | 1.44 s |
| 64 ranges shared by all connections | 1.16 to 1.33 s |
| With the index blocks of 16 edges prefetched together | 1.09 to 1.16 s |
| With their binary searches interleaved too; not kept | 1.10 to 1.13 s |

The same edges in short lists take 0.33 s. The sub-partitions of a list share one reactor on each node,
and the index lookups were the largest part of its profile.
