add_layer(cli DEPENDS
  hivegraph_base
  hivegraph_bench
  hivegraph_bulk
  hivegraph_client
  hivegraph_server
)

add_executable(hivegraph main.cc)
set_target_properties(hivegraph PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_link_libraries(hivegraph hivegraph_cli)
target_link_options(hivegraph PRIVATE ${optimizing_link_options})
if(NOT HIVEGRAPH_SANITIZERS)
  target_link_libraries(hivegraph "$<LINK_LIBRARY:WHOLE_ARCHIVE,${jemalloc_pic_ARCHIVE}>")
endif()
