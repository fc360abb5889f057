# Large properties filled `TMPDIR`

An independent test of the data tools restored edges with 40,000 bytes of properties through a `TMPDIR`
smaller than the data. Every attempt failed at the same record. A chunk held whole records, and one of over
32 KiB never reused freed space, so the file grew by the whole input. By reading, records of just over
16 KiB also left half of each chunk unused, and each worker's file kept its greatest size, so parts with different
skew added up.

**Fix.** A queue is a stream of bytes in full chunks, and a file is truncated once all of its chunks are read.

**Test.** `SpillQueueTest.TakesOnlyTheSpaceOfItsRecordsAtAnyRecordSize`.

**Cost.** The record that spans two chunks is moved in memory. Not measured.
