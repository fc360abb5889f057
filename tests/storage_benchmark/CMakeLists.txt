# Built only on request: ninja storage_benchmark.
add_executable(storage_benchmark EXCLUDE_FROM_ALL
  cache_benchmark.cc engine_benchmark.cc log_benchmark.cc)
target_link_libraries(storage_benchmark
  hivegraph_storage hivegraph_simulated_runtime external_jemalloc benchmark_main benchmark)
