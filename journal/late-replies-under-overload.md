# Open: late replies and timeouts on an overloaded machine

The fault suite found these while it ran with 14 workers beside builds and other tests, at a load average of 150 to 230 on
32 cores. Neither history has a lost write or a wrong answer.

| Test | Violation |
|---|---|
| `test_growth_to_nine_nodes_and_back_causes_no_errors` | Two requests got `UNAVAILABLE` while six nodes joined. |
| `test_power_losses_with_many_shards_beyond_the_cache` | 21 replies were late, the printed ones at 8.6 s, soon after all nodes had restarted. |

No fix was attempted, and the tests are unchanged.

## The timeouts during growth

Hundreds of other requests took 2.5 to 4.7 s in the seconds before the first error, and nodes had logged scheduling delays.
A lack of CPU time is the probable cause, but that is not shown. `test_starved_nodes_reply_in_time` is the expected failure: three nodes
at the lowest priority share one CPU with eight busy processes, and time out or reply late, but break no other promise.

## The late replies

These are not explained by a lack of CPU time. They are the last 21 of one pipeline of 90 commands, which was sent while the other
three nodes were still starting and many shards had no leader. Its first replies left after 3.72 s. A page then failed after 8.64 s, which
is 4.92 s later, and the replies behind it waited.

That matches `DeadlineClock::extend_deadline`, which restarts the 4.9 s of a read that has not started while the replies of a backlogged
connection flow. The page followed a write to its list, so it can have started late. A pipeline of up to 128 commands counts as backlogged once
one of them has waited for memory or for the connection's window, and both are scarce while blocked requests accumulate. The logs
do not show such a wait. [The manual](../docs/commands.md#deadlines-and-errors) allows the delay after a wait for memory, but the
checker does not. Without the extension, the later reads of a short pipeline with large replies could time out while the node works on it.
`KeepsTheDeadlineOfAShortPipelineThatWaitsForItsWindow` is the expected failure, with a pipeline of 13 reads.
