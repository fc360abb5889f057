# One unreadable sector made a node exit after every start

Found by an independent test of suspected losses.

## Symptom and cause

One sector of a table returned `EIO`. The node exited about a second after each start, five times in six seconds.
Every failed read counted as a failure of the system and stopped the node, and the next start read the sector again.

## Fix

A block now counts as damaged if its read fails with `EIO`, `EILSEQ`, `EBADMSG` or `ENODATA` ten times over a second,
while another page of the same table is readable after each failure. A table of one page is compared with another table.
The block then takes the path of a bad checksum, and a snapshot replaces the replica.

Two failed reads, as for a checksum, would be too little evidence. An outage of shared storage fails the reads of all
replicas at once, and a recorded block stays lost. Such an outage, and a read that succeeds later, still stop the node.

An unreadable sector in the log, a change file, the manifest or the page engine's file is outside this fix.

## Tests

`test_replica_with_bad_sector_is_replaced`, and `test_failure_of_all_reads_records_no_damage` as its control.

## Cost

Each read of a bad block takes a second, until a compaction has removed its table.
