# A test required lost writes to be printed as rows

**Found by** a run of `test_writes_that_a_block_rollback_loses_can_be_printed` on an overloaded machine.

**Symptom.** All shards were saved, but some expected lines were missing. Five concurrent runs on one CPU failed 10 of 10 times.

**Cause.** The test was wrong. A returning node stops applying a log once it detects the conflict, which can precede the end of
its replay. The rest is saved as log entries, and printed as `add` lines, as documented. A reverse link's entry has no properties.

**Fix.** The test requires each of its 6,001 rows, or else the exact entry that writes it. It passed 5 of 5 times under the
same load with the same server. The new `test_applied_writes_are_printed_as_rows` requires all rows from a replica that has applied its log.

**Cost.** None.
