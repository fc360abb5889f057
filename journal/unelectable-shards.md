# `shard recover` skipped shards that could elect no leader

An independent test of recovery found two cases in which it printed that every shard has a usable majority, while one
stayed unavailable.

| Case | Cause |
|---|---|
| A node was lost during a move. | The plan counted the voters of the applied configuration. An election also needs those of the logged, joint one. |
| A restored replica had learned a log position from a node that was then lost. | The plan ignored that it votes only for a log that reaches this position. |

**Fix.** Each replica reports its logged configuration and its vote threshold. A shard without a leader is lost unless some
replica can win an election with them.

Reading found that this check matched voters by node, so an earlier replica on the node of an incoming voter counted as its
vote. It now compares replica IDs (`EarlierReplicaOnTheNodeOfALoggedVoterGrantsNoVote`).

**Tests.** `RecoveryPlanTest.RangeIsLostIfTheLoggedConfigurationHasNoQuorum` and
`RangeIsLostIfNoLogReachesTheVoteThresholdOfANeededVoter`.

**Cost.** A replica's status has two more trailing fields, which earlier programs ignore.
