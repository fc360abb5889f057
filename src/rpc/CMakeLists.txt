add_layer(rpc DEPENDS hivegraph_runtime TEST_DEPENDS hivegraph_simulated_runtime)

if(BUILD_TESTING)
  add_executable(rpc_benchmark benchmark_main.cc)
  target_link_libraries(rpc_benchmark hivegraph_rpc)
  if(NOT HIVEGRAPH_SANITIZERS)
    target_link_libraries(rpc_benchmark external_jemalloc)
  endif()
  # Exercises the transport on real sockets and threads; the unit tests use the simulator.
  add_test(NAME rpc_socket_test COMMAND rpc_benchmark --nodes 2 --reactors 2 --duration-ms 1000)
  set_tests_properties(rpc_socket_test PROPERTIES
    PASS_REGULAR_EXPRESSION "p99_us=" FAIL_REGULAR_EXPRESSION "Sanitizer")
endif()
