# Reads failed just after `status --wait-healthy` had returned

An independent test of storage saw this after one of 16 restarts. A restart with a slow replay then showed it twice.

| Cause | Fix |
|---|---|
| A shard counted as available once it had elected a leader, which serves only after its replay. Less than 256 KiB of entries did not count as a long replay, but can take seconds with a cold cache. | Such a leader reports that it is stalled, so its shard is unavailable. |
| After 5 s without a leader, a router refuses a shard's requests at once, until its next query finds one up to 100 ms later. | The command returns 200 ms after the healthy report. |

`test_shard_is_unavailable_until_its_leader_has_replayed` fails without the first fix. The second has no test of its own;
`test_short_log_that_changes_many_lists_is_replayed_within_lower_limit` failed before both.
