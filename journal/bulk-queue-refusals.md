# Bulk requests got `OVERLOADED` at once

An independent test of the graph layer found it. Of 48 connections that each sent one `EDGE.ADDMANY` to an
idle cluster, half were refused within milliseconds.

A shard refuses requests while its queue is full, and the router resent only interactive ones. By reading,
deep pages, `EDGE.INDEX` and `EDGE.VERTICES` failed likewise. The router now resends bulk reads and writes
too, every 50 ms until 500 ms before their deadline.

`RouterTest.ResendsBulkRequestsThatAFullQueueRefuses` fails without the fix. A waiting batch now costs the
bandwidth of its repetitions, which was not measured.
