# A torn manifest record made the store unusable

Found by an independent test of storage, with the fault suite's model of a power loss.

## Symptom

An unsynced record kept its size, but one of its blocks held zeros. The start reported a checksum mismatch and
retired the store, which `shard recover` could not open either.

## Cause

RocksDB tolerates only a truncated last record, and every other corruption counted as data loss.

## Fix

The bytes cannot tell a torn record from a damaged one, but `ENGINE_SEQUENCE` can: a commit returns only after that
file has its sequence number. Any prefix of the manifest that reaches that number describes all acknowledged rows.
The start therefore finds the longest prefix of intact records, checks its sequence number, and replaces the manifest
with it atomically. It does so only after two equal reads. It parses the framing itself, because RocksDB skips
a zeroed header and continues in the next block.

Without an intact `ENGINE_SEQUENCE`, as at the first start after release 0.1, nothing proves that the record was
unacknowledged, and a bad checksum still retires the store.

## Test

`DiscardsUnacknowledgedRecordThatLacksAnyBlock` zeroes each block of a record with two fragments.
`AcceptsTornManifestRecordOnlyIfCommitDidNotReturn` still requires the refusal of a lost commit.

## Cost

A start reads the manifest, which has about 4 MiB at most, twice. Unmeasured. No format changed.
