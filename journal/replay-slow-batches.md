# The replay example repeated a slow batch without end

An independent test of the connectors replayed 500 follows and unfollows of one edge with 2 ms between the
nodes. The 1,000 commands shared a deadline of 5 s, but ran serially and needed 14 s, so every attempt failed.

**Fix.** A batch is reduced to at most one removal and one add for each edge. Its edges are then independent,
so a failed batch is repeated in halves until its parts fit the deadline.

**Test.** `test_replay_finishes_a_batch_that_exceeds_one_deadline` refuses every command after the 40th of a
pipeline. The old example made no progress. The fix has no cost.
