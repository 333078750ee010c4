rackfs_add_module(paxos DEPENDS rackfs_rpc TEST_DEPENDS rackfs_paxos_testing)
add_subdirectory(testing)

add_executable(paxos_benchmark paxos_benchmark_main.cc)
target_link_libraries(paxos_benchmark PRIVATE rackfs_paxos rackfs_linux_runtime)

if(RACKFS_BUILD_FUZZERS)
  foreach(parser log_format snapshot_format)
    # Compiles the parsers again, with coverage instrumentation.
    add_executable(${parser}_fuzzer ${parser}_fuzzer.cc ${parser}.cc memory_log.cc)
    target_compile_options(${parser}_fuzzer PRIVATE -fsanitize=fuzzer)
    target_link_options(${parser}_fuzzer PRIVATE -fsanitize=fuzzer)
    target_link_libraries(${parser}_fuzzer PRIVATE rackfs_paxos)
  endforeach()
endif()
