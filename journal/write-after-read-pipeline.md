# Open: a long pipeline of reads makes a later write fail

An independent test of clients found this. On a healthy cluster, redis-py ran a pipeline of 30,000 reads in 19 s. Six seconds later,
a pipeline of writes on that connection ended in `ConnectionError`, and none was applied.

## Cause

The reads [expired the connection](interrupted-backlogs.md), which the node closes only after it has refused a write.

## Why it is open

Accepting the write would also accept one that a proxy has queued for more than 10 s. Closing the connection once it is idle would
suit pools, but a client that only reads and does not reconnect would get an error instead. That was not built.
`AcceptsAWriteLongAfterAnExpiredBacklogOfReads` is the expected failure.
