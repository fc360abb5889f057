# False states on the dashboard

An independent test of the dashboard in a browser found these.

| Symptom | Cause | Fix |
|---|---|---|
| After a pause of the page's node, "1 of 4 nodes live" for one refresh | Its queries ran before it had reconnected. | A status that most nodes miss is collected again after 100 ms. |
| An outage's failures appeared as current after a restart. | Rates compared overviews of any age. | None is computed across a failed refresh or over 15 s. |
| Live nodes' data shrank during an outage. | Only a leader supplied a shard's size. | A follower's is used without one. |
| Cold lists stayed above the hottest. | All rows down to the focused one were fixed. | Only that row is. |
| Lists read with `EDGE.MERGE` were never hot. | Merges were not sampled. | They are. |
| A list read 250 times a second was missing in 8 of 19 refreshes. | One window of 400 ms has about six samples of it. | Low rates are averaged over 4 s. |
| A restarted node showed 0 reads a second. | Its counters' reset was clamped to zero. | Its uptime reveals the reset. |
| The form lost a type that did not exist. | The select had no such option. | The option is added. |

The tests are in `tests/integration/test_dashboard.py`, `tests/cluster/status_test.cc` and
`src/graph/rate_meter_test.cc`. A status takes twice as long while most nodes are down. A merge samples one
of its lists in 16; that cost is unmeasured.
