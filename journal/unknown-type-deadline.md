# The lookup of an unknown edge type outlasted its deadline

An independent test of the front end saw it once. Without a majority, `EDGE.ADD` and `EDGE.GET` of an unknown type
took 5.85 s in one pipeline.

Each waited for a refresh of the node's metadata, which has a timeout of its own. A data command now gets `UNAVAILABLE`
at its deadline. `test_lookups_of_an_unknown_type_end_at_the_deadline` fails without the fix, which costs one timer for each lookup.

`EDGE.TYPES` had the same cause and now shares the timer. `test_pipelined_type_listings_end_at_the_deadline` fails without that.
