cmake_minimum_required(VERSION 3.25)
if(NOT DEFINED CMAKE_CXX_COMPILER)
  set(CMAKE_CXX_COMPILER clang++-19)
endif()
project(hivegraph VERSION 0.2.0 LANGUAGES CXX)

option(BUILD_TESTING "Build the tests and the simulator" ON)

include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/layers.cmake)
enable_testing()

file(GLOB layer_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt)
if(NOT BUILD_TESTING)
  list(FILTER layer_files EXCLUDE REGEX "/tests/[^/]+/CMakeLists.txt$")
endif()
foreach(layer_file IN LISTS layer_files)
  cmake_path(GET layer_file PARENT_PATH layer_directory)
  add_subdirectory(${layer_directory})
endforeach()

include(cmake/install.cmake)
