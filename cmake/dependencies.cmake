# Third-party libraries. Archives are named because Debian's CMake targets select shared libraries.
function(add_archive_group name)
  add_library(${name} INTERFACE)
  foreach(archive IN LISTS ARGN)
    find_library(${archive}_ARCHIVE lib${archive}.a REQUIRED)
    target_link_libraries(${name} INTERFACE ${${archive}_ARCHIVE})
  endforeach()
endfunction()

add_archive_group(external_rocksdb rocksdb snappy lz4 zstd bz2 z)
add_archive_group(external_openssl ssl crypto)
add_archive_group(external_jemalloc jemalloc_pic)
add_archive_group(external_zlib z)
if(BUILD_TESTING)
  add_archive_group(external_testing gmock_main gmock gtest rapidcheck)
endif()

find_library(ABSL_BASE_ARCHIVE libabsl_base.a REQUIRED)
cmake_path(GET ABSL_BASE_ARCHIVE PARENT_PATH absl_directory)
file(GLOB absl_archives ${absl_directory}/libabsl_*.a)

# Abseil and the header-only libraries, which every layer may use.
add_library(external_common INTERFACE)
target_link_libraries(external_common INTERFACE ${absl_archives})
target_compile_definitions(external_common INTERFACE
  FMT_HEADER_ONLY SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)
