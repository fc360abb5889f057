# A neighbor twice in one page of a split list

An independent test suggested this from reading, and a unit test reproduced it.

A read that waits, for a load or another edge, reverts every later intent that is still undecided. If a client
removed an edge and added it again meanwhile, and the add's `Confirm` reached the link's shard before the removal's,
the page had both links.

An add begins only while its edge is absent, so its `Prepare` now confirms the earlier removals of that edge.
That costs the leader one lookup for each prepared add, which is unmeasured. The test is
`BlockedPageRepeatsNoNeighborWhoseRemovalIsUnconfirmed` in `src/graph/edge_protocol_test.cc`.

The same report suspected that a later duplicate in `EDGE.ADDMANY` could win after an abort. It cannot, because
`BulkPacer` drops the duplicates before it sends anything.
