# Reading packed lists, and indexing their deltas

## Problem

The slice store took about 27% of the CPU time of the deployment benchmark. Nearly every read asks for the newest links of
one list, and ran the general scan: 2,500 instructions for about 20 rows. It built two string bounds, clipped them
twice, searched the page three times, compared every delta of the page as a string, and passed each run of rows through a virtual call.
An insertion into a page's deltas took 390 instructions, because it searched them linearly.
[cpu-costs.md](cpu-costs.md) has the method.

## Changes

| Change | What it removes |
|---|---|
| `PackedReader` merges a group with its deltas as integers, straight into the output. Any other shape, any miss and any second slice falls back to the general scan. | The bounds, two of the three searches and the virtual calls |
| A list whose deltas all have 28 bytes is searched by bisection | The linear search |
| A list keeps a 64-bit Bloom filter of its prefixes beside its pointer | The three or more cache lines of the deltas, for a list that has none |
| A divided page keeps its leaves' start keys in one array | Two dependent misses for each step of the search |
| Fence words have 16 bytes instead of 8 | The string comparisons among the pages of one hub, whose first 8 bytes are equal |
| A read checks the page's row count only if it found no row or merged several deltas | One miss for each read with a delta |
| Lists grow by 128 bytes, and are freed with their size | Half of their reallocations, and the allocator's lookup |

The filter and the fence words cost 16 more bytes for each page of an open slice, which is 0.4% of its size.

## Result

Together they saved 1.1 and 3.9% of the CPU time in two interleaved runs, and raised the rate by 3 and 6%. They were not
measured separately. I had expected 12% from the instruction counts. The instructions had been running while the
processor waited for memory, and the same lines still had to arrive: the share of `read_rows()` fell only from about 9 to 6.5%.

## Not built

- Interpolating a group's position from the fences would load 3 lines of a page's directory instead of up to 13.
- A rewrite still merges through the general scan. Its merge is 1.7% of the profile.
