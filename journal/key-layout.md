# Key layout of the graph

## Problem

An edge needs a forward link, a reverse link and an index entry that maps its target to its time,
in 40 bytes for each replica. A page must cost the same before and after a purge, and a list of 60M
links must spread over shards without being copied.

## Options

The RocksDB figures are from the storage study that preceded the implementation (10M links, RocksDB
7.8.3, 16-byte links). The byte counts of the other rows are arithmetic; those rows were not built.

| Layout | Result |
|---|---|
| One key for each link | 27.8 B a link, 32 µs for a hub page, 395 ms for that page after a purge |
| Blocks of 128 links, found by seeking | 18.2 B a link, 2.7 µs, but still 1.4 ms after a purge, because the seek passes deleted blocks |
| Delta-coded times | 16.4 B a link. Random 64-bit IDs do not compress, and a block could not be edited in place or copied into a reply |
| 14-byte links, an index for every list | 42 B an edge before any key: over the target |
| **14-byte links, an index only for large lists** | 28 B an edge, plus 20 B for each list, plus 14 B for an edge of a forward list of 256 links or more |

## Choice

- A list under 256 links is one value, stored under the routing key of its first page. A page is one
  lookup and one copy. A write scans the value for its target, so the list needs no index.
- A larger list has a directory of block bounds and counts in its header. Every access is a point
  lookup, so deleted keys are never visited, and the counts tell a page which blocks to load at once.
- Blocks are ordered oldest first, so a new edge appends. A full block splits in half, which leaves
  128 links in the header: enough for a default page.
- Two adjacent blocks merge when they fit in half a block. A unit test checks that blocks stay a
  quarter full on average after removing the newest, the oldest or a scattered 90%.
- A block's key is the position of its upper bound, and a header's key is the start of its part of
  the list. A cut therefore rewrites two or three values, and a merge two.
- The index is the same structure with the time left out of the order, so it splits the same way.
- A flag in the header says whether any edge has properties. Without it every removal would write a
  tombstone, and every `EDGE.GET` would look up a key that is nearly always absent.

## Hubs

A sub-partition is cut at its middle block when it exceeds 262,144 links (3.7 MB, and a directory of
16 to 32 KB). [hub-layout.md](hub-layout.md) compares thresholds, and time ranges with hash stripes.

The plan was to isolate a hub in a shard of its own first. That is two more splits, each of which
stops serving, and leaves small shards beside the hub. Without it only the newest and the oldest
part share a shard with other lists.

The merge rule counts links and not bytes for the same reason: the newest part can be empty in a
shard that other lists fill, and a limit on the shard's size would never let it merge.

## Mistakes

- The first count request returned the header's count. If two parts merge between two requests of
  one degree read, the second starts inside the merged part and counts the newer links twice. A count
  now starts at a position.
- An index cannot be dropped as soon as a merge reunites a small list: a write can have changed the
  index entry and not yet the link. The list stays indexed until both are empty.
