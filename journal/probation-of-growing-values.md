# The values of new keys were never evicted

Found by an independent test of the memory limit.

## Symptom

`KV.PUT` of new keys with 16 KB values reached 549 MiB at a limit of 128 MiB, and kept growing.

## Cause

A write first looks its key up. An absent key gets an empty entry, which joins the probation queue with a size of
about 24 bytes. The write then replaced the entry, but the queue kept that size. Probations end only once the queue
exceeds 1/32 of all entries' bytes, which it never did, and the eviction hand skips values on probation.

## Fix

A value that grows during its probation is queued again with its new size. The queues then count at least the bytes
of the values on probation, so their limit bounds what the hand cannot evict.

## Test

`test_values_of_new_keys_are_evicted` writes twice the memory limit in values of 5 KB to 1 MB, and checks the peak
resident memory.

## Cost

One queue item for each reallocation of a value on probation. Unmeasured.
