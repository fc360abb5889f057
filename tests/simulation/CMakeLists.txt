add_layer(simulation DEPENDS hivegraph_server hivegraph_client hivegraph_simulated_runtime)

add_executable(hivegraph_simulate main.cc)
target_link_libraries(hivegraph_simulate hivegraph_simulation)
set_target_properties(hivegraph_simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

# A dependence on addresses can show in under a tenth of the seeds. Sanitized seeds are slow.
set(replay_seed_count 100)
if(HIVEGRAPH_SANITIZERS)
  set(replay_seed_count 3)
endif()
add_test(NAME simulation_replay_test
  COMMAND bash ${CMAKE_CURRENT_SOURCE_DIR}/check_replay.sh $<TARGET_FILE:hivegraph_simulate>
    ${replay_seed_count})
