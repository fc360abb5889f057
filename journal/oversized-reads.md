# Reads that exceed the cache

## Problem

Two simulator seeds failed reads without a fault: one of the change stream, and one of a list. Both logs repeated "the following shard is too large or busy", so the first
guess was a merge that kept a shard frozen. That message is harmless: it is placement declining a merge before it starts.

Logging each blocked read showed thousands of attempts, each of which missed a page that an earlier one had loaded. The store had 64 KiB, and a reservation for one operation ends at half of that.
One read needed two pages of 16 KiB, and the other eight of 4 KiB, each with its entry's overhead. The slice store documented this limit, but no caller could keep it, since a caller does not know how its rows lie in pages.

## Options

| Option | Verdict |
|---|---|
| Larger stores in the simulator | Hides it. A small node with many reactors has the same limit for a long page. |
| Make each read resumable | Every kind of read needs its own cursor, and a page must still be one atomic read. |
| Reserve whatever an operation has accessed | That counts a page at each access, so 10,000 lookups in one page would reserve 80 MB, which other reads then fill. |
| **Grow the cache while the oldest operation makes no progress** | Chosen. An attempt that gets no further than an earlier one, with a full cache, adds an eighth. The extension ends with that operation, and only one runs at a time. |

`ReadProgressTest` has an operation of point reads and a scan that each exceed the whole memory.
