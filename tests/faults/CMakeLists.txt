add_layer(faults DEPENDS hivegraph_base hivegraph_client hivegraph_simulation)

add_executable(hivegraph_history main.cc)
target_link_libraries(hivegraph_history hivegraph_faults)
add_library(hivegraph_preload MODULE preload_main.cc)
set_target_properties(hivegraph_history hivegraph_preload PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR} LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
