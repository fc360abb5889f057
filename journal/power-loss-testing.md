# Testing power loss

## Problem

The power losses that release 0.1 was tested with dropped only the page cache. The log uses direct
writes, which survive that, so a build without the log's `fdatasync` passed too. Nothing on real
processes tested the first promise, and no run had a control that could have shown this.

## Options

| Option | Result |
|---|---|
| The same emulation on separate machines, with `O_DIRECT` refused and disk accesses delayed by 5 ms | Works. Three nodes, three losses of all: no violation in 830,164 operations with 33,393 acknowledged writes. The control without the sync lost all three stores at the first loss. It needs other machines, so it cannot guard a commit. |
| A device-mapper or FUSE layer that drops unsynced blocks | Not built. It needs kernel features that test machines may lack. |
| An undo journal in the preloaded library | Chosen for the suite. It covers direct and buffered writes and any file system, and can keep a random half of the blocks. |

## What went wrong

The first local control ran the recorded workload and expected a linearizability violation. The
nodes noticed that their logs ended too early and never served again, so the control failed by a
timeout of 90 s, which any other defect would also cause. The control now looks for each
acknowledged value in the log files after the power loss: on a majority with the sync, and not
without it. It takes seconds and does not depend on what recovery does.

## Limits

Directory changes are not undone, so a missing sync of a directory goes unnoticed here.
