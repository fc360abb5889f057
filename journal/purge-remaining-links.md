# `purge` reported success while links remained

An independent test of the data tools purged a vertex after a `shard recover` had left its reverse links with
older times than their index entries. `purge` exited with status 0, and `verify --repair` then restored all 50
edges. It checked a link only if its removal replied 0, but these replied 1 and removed a link of another time.

**Fix.** Every link is checked after its removal, including a neighbor's second link and the reverse link of a
self-loop.

**Test.** `test_purge_fails_if_link_has_another_time_than_its_index_entry`.

**Cost.** One read for each removed edge; not measured.
