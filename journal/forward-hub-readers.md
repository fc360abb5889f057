# Readers of an `OUT` list under a bulk load blocked its reactor

An independent test of the graph layer found it, with no fault. Eight loaders of one source and eight
pipelining readers of its list made `PING` take up to 7 s, and most batches ended `INDETERMINATE`.

## Cause

Every page or count visited all intents of its list, up to 80,000, and a page also sorted them and read as
many stored links. A blocked read repeated that after each entry. The cache of reverted pages helped only
identical requests.

## Fix

`UndecidedLinks` replaces that cache. The intents of a list are sorted once after each change of the shard,
for all readers. A count uses sums over groups of 256. A page reads stored links in doubling steps, stops at
the first intent that it must await, and passes a run of undecided adds by comparing link counts.

An index maintained at each write was rejected by reasoning: every replica would pay for it on every edge.

## Tests

`test_readers_of_a_list_under_a_bulk_load_do_not_block_its_reactor` saw a `PING` of 4 s without the fix.
`UndecidedLinksTest` compares pages with a scan of all intents.

## Cost

Identical blocked pages no longer share their result. The effect on speed was not measured.
