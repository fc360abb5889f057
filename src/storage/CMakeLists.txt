add_layer(storage
  DEPENDS hivegraph_runtime external_rocksdb
  TEST_DEPENDS hivegraph_simulated_runtime
  TEST_SHARD_COUNT 6)
