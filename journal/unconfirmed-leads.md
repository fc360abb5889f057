# Leads that no test has confirmed

Independent tests left these. Each comes from reading unless it gives an observation.

| Area | Lead |
|---|---|
| Recovery | A replica that missed a merge into a recovered neighbor is saved as superseded. |
| Restores | A voter's restart mark also ends when it commits an old entry. A lost route whose quorum is on other nodes needs `shard recover`. A lost history that ends in a freeze is not saved. A repair ends a loss without seeing a hidden edge type.
| | The simulator's forks have no client writes, and it checks nothing in `superseded/`. A shard that elects a leader while the route of a lost merge covers it may stay fenced. |
| | `test_writes_that_a_block_rollback_loses_can_be_printed` failed once on an overloaded machine, although all 13 shards were saved. The missing lines were not recorded, and 24 repeats passed. Without the test's 0.5 s pause it fails the same way, with the edges printed as `add` entries instead of rows. |
| Storage, repair | [Several observations near capacity](failures-near-capacity.md) did not repeat. |
| Tools | `verify` counts its 60 s of retries from the first failure, and can wait 1,000 s for a replica that reports no checksum. |
