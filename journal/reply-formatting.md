# Reply formatting and the cost of a request in the server layer

A page holds about 27 random 63-bit IDs, which RESP carries as decimal strings. With a library
formatter that alone takes 0.6 to 0.9 µs, and the budget for the whole server layer was 1 µs.

All figures come from a 32-vCPU AMD EPYC virtual machine that was running other jobs (load average
10 to 20 for the first table and 50 to 150 for the second). Only figures of one run are comparable.

## Decimal conversion

`experiments/reply_formatting` formats pages of 27 IDs and checks them against `std::to_chars`.
Median nanoseconds for each 63-bit ID, header included, in three runs:

| Method | Runs |
|---|---|
| `std::to_chars`, then a copy | 44.0, 42.8, 34.0 |
| `fmt::format_int`, then a copy | 34.4, 33.8, 23.1 |
| SWAR: eight digits in a 64-bit word | 13.7, 14.1, 14.4 |
| SWAR, with the length found first by comparisons | 13.0, 12.9, 12.4 |
| SSE2 for the low 16 digits | 8.9, 9.0, 9.3 |
| AVX-512: eight IDs at a time, leading zeros removed by `vpcompressb` | 6.5, 6.7, 5.9 |
| The same in two passes, conversion and then compression (separate runs) | 6.4, 5.9, 5.9 |

In the quietest run AVX-512 took 4.9 ns, SWAR 8.6 and `std::to_chars` 23.6.

The guess was that SWAR would reach 2.5 ns and make vectors unnecessary. The second guess was that
the address of each string, which depends on the previous length, serialized the loop; finding the
length first and using two passes both test that, and each gained 10% or less. The one-pass AVX-512
version is used where the processor has VBMI2. It has no branch on the value, so IDs of mixed length
cost the same. SWAR is the fallback: SSE2 is faster, but only for IDs of 17 digits or more, and it
would be a third implementation.

## Cache misses

In a profile of the standard workload, conversion was then 1.2% of a node's CPU time and parsing
under 1%, but the server layer as a whole took 18%. The rest was cache misses: a request waits a
millisecond or more, and by then its state has left the cache.

Each comparison ran the variants side by side, as the nodes of one three-node cluster at 90,000
operations a second. Microseconds for each request in `server::` functions and all `memmove`, from
three consecutive profiles:

| Change | Before | After |
|---|---|---|
| Prefetch a request's fields, reply buffer and conflict entries together | 3.99, 4.03, 4.13 | 3.43, 3.55, 3.08 |
| Append replies to one arena for each connection, instead of a 3 KiB buffer for each request | 3.43, 3.55, 3.08 | 2.95, 2.84, 2.53 |
| Requests of 128 bytes in a vector instead of a linked list, and a conflict table of 8-byte slots instead of `flat_hash_map` (not measured separately) | 3.87, 3.74, 2.17 | 3.43, 3.29, 1.93 |

Identical binaries differed by up to 12% in two such profiles and by 40% in a third, so the last gain
is doubtful. The 1 µs budget was not reached on this machine. The largest remaining item is the first
access to a request when its result arrives; hiding it needs a prefetch in the layer that completes a
batch of requests.
