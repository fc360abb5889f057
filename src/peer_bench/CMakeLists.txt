# A separate program, so that hivegraph does not link MariaDB's LGPL connector.
find_path(MARIADB_INCLUDE_DIRECTORY mysql.h PATH_SUFFIXES mariadb)
if(NOT MARIADB_INCLUDE_DIRECTORY)
  return()
endif()

add_layer(peer_bench DEPENDS hivegraph_bench mariadb)
target_include_directories(hivegraph_peer_bench SYSTEM PRIVATE ${MARIADB_INCLUDE_DIRECTORY})

add_executable(peer_bench main.cc)
set_target_properties(peer_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
target_link_libraries(peer_bench hivegraph_peer_bench hivegraph_cli)
