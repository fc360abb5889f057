# Change files took the disk reserve

A review of the disk use found this: 319 MiB of change files lay beside a reserve of 120 MiB.

## Symptom and cause

Overwrites of 40 MiB of values got `FULL` on a disk with 600 MiB free. The size limit of the change files depended only on the
memory and `checkpoint-log-mib`, and only an idle reactor removed them. Their copies doubled the space.

## Fix

Each checkpoint measures the free space. Below two reserves, the unsaved changes and one interval's growth of both files, the
reactor writes a full checkpoint, removes its files, and writes no partial one until the space returns. Adding their limit to
the reserve was rejected: by default it would refuse writes 1.5 GiB earlier.

The copies stay. They now use only spare space, and without them one bad block costs every recently written shard of a reactor.

## Tests and cost

`test_change_files_leave_disk_reserve_free` and `KeepsNoChangeFilesWhileDiskSpaceIsLow` failed before.

On such a disk every checkpoint rewrites all changed values. The effect on speed is unmeasured.
