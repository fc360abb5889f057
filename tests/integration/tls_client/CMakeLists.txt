# Built against the installed client by test_installation.py.
cmake_minimum_required(VERSION 3.25)
project(tls_client LANGUAGES CXX)

find_package(hivegraph REQUIRED)
add_executable(tls_client tls_client.cc)
target_link_libraries(tls_client hivegraph::client)
