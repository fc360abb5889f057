# Defines the imported target hivegraph::client for find_package(hivegraph).
include(CMakeFindDependencyMacro)
find_dependency(OpenSSL 3)
find_dependency(Threads)

if(NOT TARGET hivegraph::client)
  # Resolved first, because /lib is a symbolic link to /usr/lib.
  get_filename_component(hivegraph_PREFIX "${CMAKE_CURRENT_LIST_DIR}" REALPATH)
  get_filename_component(hivegraph_PREFIX "${hivegraph_PREFIX}/../../.." ABSOLUTE)
  add_library(hivegraph::client STATIC IMPORTED)
  set_target_properties(hivegraph::client PROPERTIES
    IMPORTED_LOCATION "${hivegraph_PREFIX}/lib/libhivegraph_client.a"
    INTERFACE_INCLUDE_DIRECTORIES "${hivegraph_PREFIX}/include"
    INTERFACE_COMPILE_FEATURES cxx_std_20
    INTERFACE_LINK_LIBRARIES "OpenSSL::SSL;Threads::Threads")
endif()
