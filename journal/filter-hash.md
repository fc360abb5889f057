# Point lookups depend on an undeclared hash function

Found by reading. No build has shown it.

Point lookups probe RocksDB's Bloom filters with `rocksdb::Hash64`, which no installed header declares. If another
build of RocksDB gave that symbol another algorithm, filters would exclude stored keys, and reads would report them absent.

The hash of stored filters cannot change, so the engine now compares the function's results for keys of 1 to 300 bytes
with a constant from RocksDB 7.8.3, and refuses to open on a mismatch. Every test that opens an engine runs the
comparison; none covers the refusal, which needs another library. It costs 300 hashes at each start.
