# Stalled connections failed another client's large writes

An independent test of the front end found it. Forty connections stopped inside a `KV.PUT` of 1 MiB, on a node of
256 MiB. Another client's first such write got `OVERLOADED` after 4.8 s, and its retries within milliseconds, for over 5 s.

## Fixed: the retries

The wait left the connection's arrival time 4.8 s behind, and a client that retries at once is never idle. A command
that was refused for lack of input memory started no [probe](backlog-arrival-times.md). Now it does, and in one run the
retries succeeded after 1.6 s. `WriteExpiryTest.AcceptsImmediateRetriesOfAWriteThatFoundNoInputMemory` fails without
the fix. Such a refusal can now be withheld for up to 1 s.

## Open: the first write

Memory is granted in order, and each group of stalled connections keeps it for 1 to 2 s before it is closed. Smaller
grants or a shorter timeout would only raise the number of connections that it takes, and were not built. Serving the
newest waiter first could starve others. `AcceptsALargeWriteBehindConnectionsThatStallInsideLargeCommands` is the expected failure.
