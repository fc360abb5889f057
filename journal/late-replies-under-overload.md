# Open: late replies and timeouts on an overloaded machine

The fault suite found these while it ran with 14 workers beside builds and other tests, at a load average of 150 to 230 on
32 cores. Neither history has a lost write or a wrong answer.

| Test | Violation |
|---|---|
| `test_growth_to_nine_nodes_and_back_causes_no_errors` | Two requests got `UNAVAILABLE` while six nodes joined. |
| `test_power_losses_with_many_shards_beyond_the_cache` | 21 replies were late, the printed ones at 8.6 s, soon after all nodes had restarted. |

A lack of CPU time is the probable cause, but that is not shown. No fix was attempted, and the tests are unchanged.
