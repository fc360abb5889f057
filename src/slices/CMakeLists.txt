add_layer(slices
  DEPENDS hivegraph_storage
  TEST_DEPENDS hivegraph_simulated_runtime
  TEST_SHARD_COUNT 4)
