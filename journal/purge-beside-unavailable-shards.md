# `purge` removed nothing while any shard was unavailable

An independent test of the [loss records](writes-before-repair.md) found this regression. `purge` read those records from every
shard before its first removal.

It now removes the edges anyway, after its 60 s of retries. It still exits with status 1, because it cannot confirm that the
vertex's lists were complete. The test is `test_purge_removes_edges_beside_an_unavailable_shard`.
