# What the old engine's tests found in the slice store

## Problem

The slice store passed its own model tests and the simulator. The fault and integration tests hold what the earlier
engines had to learn, so each test that named a table, a change file or a compaction was aimed at bases, deltas and manifests
before the server first ran on slices. The quick fault tests passed at once, and no test found a wrong answer or a lost write.
They found seven regressions in availability, memory and bounded work.

## Findings

Figures are single runs on a heavily shared machine.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| A node whose rewrite hung in the kernel kept its leaders for the whole 60 s of the test. | Only a wait for a checkpoint counted as requests that wait for the disk. | So does a wait for rewrites. | It disconnects. |
| With 128 MiB, a restart with 40 MiB of log peaked at 294 MiB. | Checkpoints during the replay wrote the unapplied log into the manifest. Each replica also encoded that log as its initial state, and the replay never paused. | Deltas are saved without a manifest: 160 MiB. No initial state, and a pause: 82 MiB. | The last two were not measured apart. |
| With all keys on one of two reactors, a node of 256 MiB cached 90 MiB. | Each store was capped at an equal share. | One store can take up to eight initial shares. | 160 MiB |
| Degrees of a list under a bulk load blocked a reactor for 1.8 to 3.5 s. | Only scans folded pages, so each count merged all new rows. | Counts fold too. | Under the test's 1 s |
| After 300,000 deletions, successive scans of 10 keys took 92, 57, 36 and 22 ms. | A scan folded one page for each 192 merged deltas, which was every second page. | An emptied page is folded at once. | 72 ms, then 0.3 ms |
| 4,000 requests for 1,024 cursors of a hub blocked a reactor for 30 s, and none succeeded. | Each sample scanned its page from the start, and each missing page repeated all earlier samples. | One pass for each page, and only fences in a range of 64 pages or more. | The test's 1,000 succeed. |
| Damage to one copy in `layout` stayed until a start met damage in the other. | Only a start read or wrote the file. | Each scrub pass replaces it and the manifests. | |

A wrong guess: the pause alone, before the other two changes, left the replay at 232 MiB. The store's own accounting
showed 42 MiB without a single delta, which led to the copies of the log.

## What remains

- Both copies of a manifest share one file, unlike those of a change file. Losing that file costs the node's store.
- The first scan after a mass deletion merges all of its deltas in one step of the reactor: 72 ms above.
- Exporting a forward hub of 1M edges takes 3.2 to 4.3 s, and took 2.0 s before. It looks up each edge in the list's index.
  Index entries have a value, so their pages are general ones, whose binary search took 44% of the servers' CPU time.
- Memory that a burst of writes has taken returns to the cache at about 0.5 MiB/s for each reactor of a node of 256 MiB.
- Writes still time out behind rewrites that are slowed to 0.5 MiB/s, because the pause has no gradual onset.
