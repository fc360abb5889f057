# Two files for a manifest, and health during the start's verification

## Problem

The slice store was [weaker than the earlier engines](slice-store-regressions.md) in three ways.

| Weakness | Options | Choice |
|---|---|---|
| Both copies of a manifest shared one file, so a deleted file or a damaged inode cost the node its store. | A third copy in another file, which writes half again as many bytes. Or one copy in each of two files. | Two files. A checkpoint has two more syncs and the same bytes. |
| A large store served, and counted as healthy, 0.5 s into the verification of its delta files. | Serve only afterwards, which lengthens every outage. Or report it. | Its replicas count as lagging until the end, so `status` and the approval of a stop wait. |
| A wholly lost delta file costs whole slices, where a change file had a second copy. | Write each delta file twice. Or keep the parity block, which repairs one block. | Unchanged. With other replicas it costs only snapshots, and a copy would add the deltas' bytes to every write, whose total is already near its target. |

The two renames are not atomic together. The first file is written and read first, so the second can be older only while a write has not returned.
Nothing is released before that, and the files of both manifests stay, so either is valid.

## An unrelated bug

The extra syncs shifted the simulated clock, and a test of two suspensions in a row failed. The detector lost a jump of the wall clock that came between
its last check and the decision of an earlier jump. The test had passed by its phase. It now runs at ten phases.
