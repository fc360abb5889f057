add_layer(legacy
  DEPENDS hivegraph_cluster hivegraph_graph hivegraph_slices external_rocksdb
  TEST_DEPENDS hivegraph_simulated_runtime
  TEST_SHARD_COUNT 4)

# The tests read stores that the program of store version 6 has written.
if(TARGET legacy_test)
  set(archive
    ${PROJECT_SOURCE_DIR}/tests/integration/release_fixtures/resharded_clusters/store-version-6.tar.xz)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
  file(REMOVE_RECURSE ${CMAKE_CURRENT_BINARY_DIR}/fixture)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${CMAKE_CURRENT_BINARY_DIR}/fixture)
  target_compile_definitions(legacy_test PRIVATE
    FIXTURE_DIRECTORY="${CMAKE_CURRENT_BINARY_DIR}/fixture")
endif()
