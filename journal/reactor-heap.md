# The reactors' heaps in huge pages

## Problem

Prefetch instructions were among the hottest in the profile, although their data was needed much later. A test program showed why: a prefetch
that misses the TLB does not retire until the page walk has ended, and that takes 60 to 190 ns in a virtual machine
([cpu-costs.md](cpu-costs.md)). The page cache had huge pages, but requests, replicas, deltas and buffers did not.

Three earlier trials of `MALLOC_CONF=thp:always` had gained 0 to 6%, and were dropped ([group-cost.md](group-cost.md),
[reactor-stalls.md](reactor-stalls.md)). The allocator returns free pages within a second, and each such call divides a huge page, which probably hid the gain.

## Options

CPU time per operation in interleaved runs, relative to the same program without the option. Identical programs differed by up to 1.5%.

| Option | Ratio | Verdict |
|---|---|---|
| Never return free pages | 0.964, 0.982 | Unbounded |
| That, and huge pages for the whole heap | 0.903, 0.901 | Unbounded. It took 60 MiB more for each reactor. Eight alternating runs of 2 s gave only 0.96 ± 0.02. |
| A region of a sixth of the memory for each reactor | 1.005 | Transient buffers fill it. |
| A region of a third | 0.904; and 0.973 relative to a sixth | The two runs disagree about the size of the gain. |
| **A region of a quarter** | Not measured alone | Chosen. At size 0.5 of the deployment benchmark it has 96 MiB, between the 64 and 128 MiB of those trials. |
| Larger thread caches in jemalloc | 1.065, 1.019 | Slower |

## Design

Each reactor has an arena whose first extents come from the region. The arena "decommits" a free extent there by counting its bytes as unused, and
a later commit zeroes them. That replaces a system call and a fault for each 4 KiB.

- **The bound.** At most the region is resident but unused. The memory controller sees the resident size, so the page cache gives way, and it
  can shrink by about as much as the regions can hold. Nodes under 384 MiB have no region.
- **Returning it.** A huge page that has been wholly unused for 30 s returns to the kernel, or after 2 to 4 s while the process uses under a tenth of a core.
  The first touch of a huge page can stall for 8 to 30 ms on a host that reclaims free memory, so a busy node must not repeat that often.
- **The price is cache.** The deployment benchmark's peak memory rose from 0.83 to 0.94 of the limit. In a test of 384 MiB with a full cache, the cache had 89 and 177 MiB right after
  a burst of large writes, against 247 MiB at `8b0d120`. That was before the release on a busy node, and includes other changes. Workloads beyond memory were not measured.

## What failed

- The first version refused every purge in the region. A large node would then have kept its reply buffers for good, which a test forbids.
- Purging only aligned 2 MiB ranges cannot work. jemalloc does not offer an extent again after a refusal, so pages that become free piece by piece would stay.
- jemalloc routes allocations by size only in its automatic arenas, and with one threshold for the whole program. So the region cannot be reserved for small objects.
- Remapping the program's text to huge pages crashed on a gap between two segments, and was not pursued.
