# Cache misses: direct I/O, lookups without RocksDB, and Linux AIO

## Problem

Release 0.1 read its tables through the page cache, which is outside `--memory-mib`. With that cache
evicted, a miss took two passes through RocksDB's `MultiGet`, on a thread that shared a core with its
reactor. Every finished batch then visited all replicas and repeated all blocked reads. After a restart,
a scan of the whole store rebuilt the filter of keys, and until it ended every absent list cost a load.
