# Obsolete rows could stay until the next write

Found by `ReclaimsFewLargeValuesAmongManySmallOnes`, which failed once on a busy machine.

By reading, a compaction counted its output bytes before it updated the table layout. If the garbage monitor ran in
between, it estimated the dead bytes of the replaced tables and took the compaction for handled, so the new tables were
never estimated. The estimate now updates the layout first, which lists the tables once more in each idle interval
with changes. The race has no deterministic test.
