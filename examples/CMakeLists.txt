# Builds the example against an installed rackfs package:
#   cmake -S /usr/share/doc/rackfs/examples -B build && cmake --build build
cmake_minimum_required(VERSION 3.25)
project(store_file LANGUAGES CXX)

find_package(rackfs 0.5 REQUIRED)
add_executable(store_file store_file.cc)
target_link_libraries(store_file PRIVATE rackfs::client)
