add_layer(network_bench DEPENDS hivegraph_bench)

add_executable(network_bench main.cc)
set_target_properties(network_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_link_libraries(network_bench hivegraph_network_bench)

add_library(machine_emulation MODULE machine_emulation_main.cc)
set_target_properties(machine_emulation PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_compile_options(machine_emulation PRIVATE -fno-sanitize=all)
target_link_options(machine_emulation PRIVATE -fno-sanitize=all)
add_dependencies(network_bench machine_emulation)
