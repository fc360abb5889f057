# Online verification

The scans of lists that this entry describes were replaced by [digests](verification-by-digests.md). The sums and the probes remain.

## Problem

`verify` must compare the two directions of a graph that exceeds the client's memory, while writes
continue, without reporting an edge that merely changed between two reads.

## Options

Only the last was built; the costs of the others are estimates.

| Option | Why not |
|---|---|
| Sort both scans externally and merge them | Needs 48 bytes of client disk per edge: about 2 TB for 40B edges. |
| Probe each link's counterpart and index entry | Several commands per edge, where a scan needs one per list. |
| An invertible Bloom lookup table | Needs no second pass, but decodes nothing once concurrent writes exceed its size. |
| A table of hash sums, then probes | Chosen. |

The first pass adds the hash of each forward link, reverse link and index entry to one of 4M buckets
(32 MiB), with the weights 3, -2 and -1. If every bucket is zero, the three agree. An earlier version
looked up each forward link with `EDGE.EXISTS` instead of scanning the index, and so missed an entry
without links or with another time; the measurements below are of that version.
Otherwise a second pass probes the links in
non-zero buckets as it meets them. Memory is constant; under heavy writes the cost rises toward that
of probing every link.

## False findings

A probe is three reads, and a write can land between them. Two equal probes are not proof, because an
edge can be removed and added again with the same time. A finding therefore needs 25 consecutive
probes with the same inconsistent state, and only suspects that survive a probe pay for the next. The
integration test adds and removes 24 edges without pause during five runs and expects no finding.

`EDGE.PAGE` with `SINCE` equal to `UNTIL` cannot serve as the probe: an import without times gives
thousands of a hub's links one time. `EDGE.HASLINK` was added for it.

## Measurements

4.75M edges on 6 local nodes of 2 threads, one run each unless two are shown, with the 32-core
machine's load average near 50 from other jobs:

| Subcommand | Seconds | Client CPU seconds | Client memory |
|---|--:|--:|--:|
| `export` | 3.2 | 3.3 | 97 MB |
| `backup` (62 MB of files) | 3.6 | 4.8 | 101 MB |
| `verify` | 6.3, 5.2 | 4.2, 5.1 | 115 MB |
