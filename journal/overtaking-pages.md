# Pages that overtake writes

## Problem

A page of a list must show the earlier writes of its connection and none of the later ones. Claims enforced that by taking turns, so a
pipeline of 128 commands with an add of the same hub in every twelfth place took about 20 round trips instead of one.

## Design

Each edge is linearizable by itself, and a page is no snapshot. So a page may show different edges as of different moments between its
arrival and its reply. When pages and writes alternate in the queue of one list, `ConflictTable` grants all the pages first and then all the
writes. A page keeps its links, waits for the writes that preceded it in the pipeline, and applies their results (`WriteRound`).

| Option | Outcome |
|---|---|
| Run everything at once, and insert the earlier adds | Wrong if an add took effect before the page arrived: another client can have removed the edge since. Only writes that have not started are overtaken. |
| Run the writes first, and remove the later ones from each page | A removal's link cannot be put back, and after an add that returns 0 or times out, the earlier state is unknown. |
| Read first, and apply the earlier writes | Chosen. A removal leaves the edge absent, and an add that returns 1 leaves its own time. After an add that returns 0, or a write with an unknown outcome, the write reads the edge's time before it releases its claim. |

Each write can remove one link, so a page reads that many more, rounded up to a power of two to keep hot reads coalesced. A write is
overtaken once, and only by newest pages, because an older page can wait for a shard that the write does not need.

## Result

Three nodes of one core, 30 connections with batches of 128 first pages of a hub and adds. The control adds to another hub. One run each, in thousands
of commands a second, on a busy machine:

| Adds | 36f6e7a: same hub; control | After: same hub; control |
|---|--:|--:|
| 1 in 120 | 331; 402 (82%) | 251; 307 (81%) |
| 1 in 12 | 132; 315 (42%) | 167; 240 (69%) |
| 1 in 2 | 42; 252 (17%) | 142; 206 (69%) |

The later program also has request tracing. Whether that or the machine lowered its controls was not measured.

## Limits

- The first commands of a batch have started before the rest is parsed, so a batch takes two or three round trips.
- `EDGE.DEGREE`, `EDGE.EXISTS` and pages with properties still take turns, and end a group.
