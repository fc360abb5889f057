# Built only on request: ninja storage_benchmark.
add_executable(storage_benchmark EXCLUDE_FROM_ALL log_benchmark.cc)
target_link_libraries(storage_benchmark
  hivegraph_storage hivegraph_simulated_runtime external_jemalloc benchmark_main benchmark)

# Likewise: ninja slice_benchmark. docs/slice-store.md has its figures.
add_executable(slice_benchmark EXCLUDE_FROM_ALL slice_benchmark_main.cc slice_workload.cc)
target_include_directories(slice_benchmark PRIVATE ..)
target_link_libraries(slice_benchmark hivegraph_slices hivegraph_bench external_jemalloc)
