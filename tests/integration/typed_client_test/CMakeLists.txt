# Built against the installed client by test_installation.py.
cmake_minimum_required(VERSION 3.25)
project(typed_client_test LANGUAGES CXX)

find_package(GTest REQUIRED)
find_package(hivegraph REQUIRED)
add_executable(typed_client_test typed_client_test.cc)
target_link_libraries(typed_client_test hivegraph::client GTest::gtest)
