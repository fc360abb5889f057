# Writes timed out behind a compaction

An independent test of storage suspected this once the [log was bounded](unbounded-log.md). **Partly open.**

Its loads on a node of 128 MiB had no error in four repeats. But one client that wrote 2,000 values of 1 MiB to a node with
4 GiB got `INDETERMINATE` in one run, and waited 3.4, 3.7 and 4.2 s near its 1,015th write in three others. Above 1.3 times the
garbage limit a checkpoint waited for a whole compaction, and the writes waited for that checkpoint.

Such a checkpoint now waits for at most 1.5 s, until the garbage reaches twice the limit. In two runs that stall took
1.8 s, and the longest ones 2.2 and 3.0 s. The machine and its disk were shared. `BlocksCommitsOnlyAtTwiceTheGarbageLimit`
covers the policy. Under sustained overload the tables can now take about 2 times the live data instead of 1.65.

Writes that stay faster than the compactions still reach a hard limit, where they can time out.
`test_overwrites_succeed_during_compactions` has that as an expected failure, beside a control without the delay.
