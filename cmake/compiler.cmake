# Language level, warnings, sanitizers and linker.
set(HIVEGRAPH_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined")
# "use" also optimizes the program across translation units. "none" builds faster, for development.
# See journal/link-time-optimization.md.
set(HIVEGRAPH_PROFILE use CACHE STRING "Profile-guided optimization: use, generate or none")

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
# The profile names a local function by its file name alone, so it applies in any directory.
set(profile_name_option "SHELL:-mllvm -static-func-full-module-prefix=false")
if(HIVEGRAPH_PROFILE STREQUAL "generate")
  add_compile_options(-fprofile-generate ${profile_name_option})
  add_link_options(-fprofile-generate)
elseif(HIVEGRAPH_PROFILE STREQUAL "use" AND NOT HIVEGRAPH_SANITIZERS)
  # The copy's name holds its hash, so a new profile recompiles everything, as the linker requires.
  file(SHA1 ${CMAKE_CURRENT_LIST_DIR}/hivegraph.profdata profile_hash)
  set(profile_path ${CMAKE_BINARY_DIR}/${profile_hash}.profdata)
  configure_file(${CMAKE_CURRENT_LIST_DIR}/hivegraph.profdata ${profile_path} COPYONLY)
  # A function that has changed since `make profile` is compiled as if there were no profile.
  add_compile_options(-fprofile-use=${profile_path}
    ${profile_name_option} "SHELL:-mllvm -no-pgo-warn-mismatch")
  # Objects hold machine code too, so the test programs link without the slow optimization.
  add_compile_options(-flto=thin -ffat-lto-objects)
  set(optimizing_link_options -flto=thin LINKER:--fat-lto-objects LINKER:-z,keep-text-section-prefix
    LINKER:--thinlto-cache-dir=${CMAKE_BINARY_DIR}/lto-cache
    LINKER:--thinlto-cache-policy=cache_size_bytes=1g)
endif()
