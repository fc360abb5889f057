# Language level, warnings, sanitizers and linker.
set(HIVEGRAPH_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")
# Saves about 7% of user CPU time in a bulk load, and 1% in the standard workload. Off because it
# adds up to 30 s to the first link of every program. Turn it on in a build without tests, such as
# one for a package. See journal/link-time-optimization.md.
option(HIVEGRAPH_LTO "Optimize across translation units with ThinLTO" OFF)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG -gline-tables-only")
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  set(CMAKE_CXX_COMPILER_LAUNCHER ${CCACHE_PROGRAM})
endif()

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_compile_definitions(HIVEGRAPH_VERSION="${PROJECT_VERSION}")
# Debian builds Abseil with GCC, which mangles constrained templates as Clang did up to 17.
add_compile_options(-fclang-abi-compat=17)
add_link_options(-fuse-ld=lld-19)
if(HIVEGRAPH_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${HIVEGRAPH_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${HIVEGRAPH_SANITIZERS})
endif()
if(HIVEGRAPH_LTO AND NOT HIVEGRAPH_SANITIZERS)
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
  add_link_options(LINKER:--thinlto-cache-dir=${CMAKE_BINARY_DIR}/lto-cache
    LINKER:--thinlto-cache-policy=cache_size_bytes=1g)
endif()
