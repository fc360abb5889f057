# `EDGE.VERTICES` and `EDGE.LISTS` returned a purged hub

An independent test of the graph layer purged a hub whose list had split. Its degree was 0, but both
commands returned it until its shards merged, which in a loaded cluster they need not do. A shard knows only its part
of a split list, so it named every list that crosses its end. The source of an undecided add was named too,
even if the add never committed.

**Fix.** The shard marks both kinds in a new last field of its reply. The service reads one link of each
marked list, and drops the empty ones. A node of an older release omits or ignores the field, and so answers as
before during an upgrade.

**Tests.** `VertexScannerTest.ReturnsSplitListOnlyWhileItHasALink` and `OmitsListOfAnAddThatNeverCommits`.

**Cost.** One more read for each marked list; not measured. A page now fails while a read of such a list
does, that is while a later sub-partition or the target of an undecided write has no majority.
