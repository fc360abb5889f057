# Verification by digests

## Problem

`verify` read every list three times and asked for two degrees: five requests for each vertex and type, or about 800M for a
graph of 2B edges. It took 2.4 µs of client and server CPU for each edge. It could not be divided among processes either,
because the two links of an edge lie in different key ranges.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Each process scans the forward lists of its sources, and all reverse lists | The requests and the network bytes grow with the number of processes. |
| Each process probes the counterparts of its links | Random reads for every edge. |
| Processes exchange their tables of sums through keys in the cluster | They would have to run together and tell their run from an earlier one, and `verify` would write. The requests remain. |
| Leaders sum their own rows | Chosen. |

`EDGE.DIGEST` reads a shard's rows in key order, for all types at once, and returns 1,024 sums. If they add up to zero, nothing else
crosses the network. Otherwise a second pass returns the copies in the non-zero buckets, for the client's table of 4M sums, and a
third selects the edges to probe. The probes and the repair are unchanged, so a digest only has to miss no suspect: it can show
undecided writes, and need not be a snapshot.

A short forward list has no index rows, and its links count as index entries too. A list that a shard boundary divides always counts as indexed,
so a lost index shows. The cursor carries one bit for a page that ends inside an indexed list.

The leader compares each list's rows with the count that `EDGE.DEGREE` would return. The client asks for the degree only where the two
differ, the count is not cached, or the list continues in another page. What was given up: `verify` no longer reads a consistent list through `EDGE.PAGE`.

With `--partition`, each process owns the edges of its sources, and the leaders filter their rows for it. Requests that carry edges, and the probes, are
divided. The sequential scan is not: it costs about 0.07 µs for each edge, process and pass.

## Measurements

8M edges of the deployment graph on three nodes of one thread, which shared two CPUs with the client, on a machine with a load
average near 70. Both clients ran against the same servers, alternately. The times include the comparison of the replicas' checksums.

| Client | Seconds | Client CPU seconds | Server CPU seconds | Client memory |
|---|---|---|---|--:|
| Lists | 11.0, 13.0, 15.3 | 5.6, 5.1, 5.5 | 13.9, 12.6, 13.4 | 63 MiB |
| Digests | 1.5, 1.5, 1.8 | 0.16, 0.16, 0.17 | 2.2, 2.1, 2.1 | 21 MiB |
| Lists, beside 6,000 operations a second; one run | 67.8 | 15.2 | 63.7 with that load | 61 MiB |
| Digests, the same | 18.1 | 3.3 | 17.1 with that load | 71 MiB |

Under writes every one of the 1,024 buckets is non-zero, so all copies cross the network twice, at 27 bytes each. That is the case for `--partition`.
Once more edges change during a pass than the client's table has buckets, nearly all are probed, as before.
