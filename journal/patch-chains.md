# Churn of one list grew its followers' patches past the memory limit

Found by an independent test of power losses and crash recovery.

## Symptom and cause

Follows and unfollows of a list of at most 530 edges took its followers to 158 MiB at a limit of 128, and to 232 MiB
once they read the list. A follower with a full cache stores each change as a patch. Compactions concatenated the patches
until the whole partition was rewritten, and both they and reads hold a key's chain in memory.

## Fix

When a batch gets a patch of N bytes, it reads the key and writes the patched value instead, with a probability of
N / 64 KiB. A chain thus exceeds 1 MiB with a probability of e^-16, and 4 MiB with e^-64. An exact limit would need a
counter for each uncached key that survives restarts. Refusing to concatenate large patches would not help, because a
read still collects them all.

The experimental page engine is unchanged.

## Test

`BoundsPatchChainOfOneKey`: without the fix, its read takes 5.4 MB of blocks for a value of 10 KB.

## Cost

One point lookup and one rewritten value for each 64 KiB of patches, in checkpoints and at a start. Unmeasured.
