add_layer(client DEPENDS external_openssl HEADER_DEPENDS hivegraph_base)
target_include_directories(hivegraph_client PUBLIC include)
# The archive is installed, so it must link with any compiler and into shared libraries.
set_target_properties(hivegraph_client PROPERTIES
  INTERPROCEDURAL_OPTIMIZATION OFF POSITION_INDEPENDENT_CODE ON)
