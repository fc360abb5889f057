# Defines the library hivegraph_<name> from the sources of the current directory, and the test
# program <name>_test from its *_test.cc files. Files named *main.cc belong to neither.
# HEADER_DEPENDS names the layers that it includes without linking; `make lint` checks the includes.
# TEST_SHARD_COUNT divides a slow test program among that many concurrent processes.
function(add_layer name)
  cmake_parse_arguments(LAYER "" "TEST_SHARD_COUNT" "DEPENDS;HEADER_DEPENDS;TEST_DEPENDS" ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  set(test_sources ${sources})
  list(FILTER sources EXCLUDE REGEX "(_test|main)\\.cc$")
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")

  add_library(hivegraph_${name} STATIC ${sources})
  set_target_properties(hivegraph_${name} PROPERTIES LINKER_LANGUAGE CXX)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH include_directory)
  target_include_directories(hivegraph_${name} PUBLIC ${include_directory})
  target_link_libraries(hivegraph_${name} PUBLIC ${LAYER_DEPENDS} external_common)

  if(test_sources AND BUILD_TESTING)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test hivegraph_${name} ${LAYER_TEST_DEPENDS} external_testing)
    if(NOT LAYER_TEST_SHARD_COUNT)
      add_test(NAME ${name}_test COMMAND ${name}_test)
      return()
    endif()
    math(EXPR last_index "${LAYER_TEST_SHARD_COUNT} - 1")
    foreach(index RANGE ${last_index})
      add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
      set_tests_properties(${name}_test_${index} PROPERTIES ENVIRONMENT
        "GTEST_TOTAL_SHARDS=${LAYER_TEST_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
    endforeach()
  endif()
endfunction()
