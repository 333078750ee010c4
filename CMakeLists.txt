cmake_minimum_required(VERSION 3.25)
project(rackfs VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

set(RACKFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=, or empty")
option(RACKFS_BUILD_FUZZERS "Build the libFuzzer programs" OFF)

find_program(CCACHE_PROGRAM ccache)
if(CCACHE_PROGRAM)
  # The cache keys omit the path of the checkout, so all checkouts of a user share their objects.
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=true ${CCACHE_PROGRAM})
endif()

add_compile_options(-Wall -Wextra -Werror -Wthread-safety -Wno-missing-field-initializers
                    -fno-omit-frame-pointer)
# Clang 18 changed the mangling of some templates that Debian's Abseil libraries export.
add_compile_options(-fclang-abi-compat=17)
add_link_options(-fuse-ld=lld -Wl,--as-needed)
if(RACKFS_SANITIZERS)
  add_compile_options(-fsanitize=${RACKFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${RACKFS_SANITIZERS})
endif()
if(RACKFS_SANITIZERS STREQUAL thread)
  # src/common/status.cc replaces one function of Abseil. The other presets still detect duplicates.
  add_link_options(LINKER:--allow-multiple-definition)
endif()

include(cmake/Dependencies.cmake)
include(cmake/PrecompiledHeaders.cmake)
include(cmake/Modules.cmake)
enable_testing()

# Dependencies point from later directories to earlier ones.
foreach(directory
    proto src/common src/erasure src/runtime src/rpc src/protocol src/paxos src/metadata/cluster src/metadata
    src/chunkserver src/master/control src/master
    src/client src/mirror src/http src/monitoring src/s3 src/fuse src/cli
    tests/cluster tests/simulation tests/known_bugs tests/audit
    bench/main_job bench/peers bench/scale bench/spinning_disk)
  add_subdirectory(${directory})
endforeach()

include(cmake/Packaging.cmake)
