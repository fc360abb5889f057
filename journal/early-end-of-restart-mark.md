# An old entry ended a voter's restart mark

**Found by** reading, and confirmed by a unit test. No loss was reproduced on a cluster.

**Symptom.** A restarted voter stopped counting as [possibly rolled back](undetected-rollbacks.md) while it still lacked
entries of earlier terms. An election with its vote could then replace those entries without a superseded copy.

**Cause.** Any commit beyond the log of the restart ended the mark.

**Fix.** The entry must be of the leader's term, so that the voter holds all earlier entries of the leader.

**Test.** `RestartTest.MarkLastsUntilAnEntryOfTheCurrentTermCommits`.

**Cost.** A leader's failure during that catch-up can leave a needless `entries-*` directory.
