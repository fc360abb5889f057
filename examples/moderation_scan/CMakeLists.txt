# A separate project that uses the installed client:
#   cmake -S examples/moderation_scan -B build/moderation_scan -DCMAKE_PREFIX_PATH=<PREFIX>
cmake_minimum_required(VERSION 3.25)
project(moderation_scan LANGUAGES CXX)

find_package(hivegraph 0.1 REQUIRED)
add_executable(moderation_scan moderation_scan.cc)
target_link_libraries(moderation_scan hivegraph::client)
