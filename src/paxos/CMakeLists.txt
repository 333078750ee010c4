rackfs_add_module(paxos DEPENDS rackfs_rpc TEST_DEPENDS rackfs_paxos_testing)
add_subdirectory(testing)

add_executable(paxos_benchmark paxos_benchmark_main.cc)
target_link_libraries(paxos_benchmark PRIVATE rackfs_paxos rackfs_linux_runtime)

foreach(parser log_format snapshot_format)
  rackfs_add_fuzzer(${parser} SOURCES ${parser}.cc memory_log.cc DEPENDS rackfs_paxos)
endforeach()
