# Page engine

A challenger to RocksDB with slices of immutable pages and byte patches as deltas. It is off by
default; [its limits](../docs/page-engine.md) say why.
