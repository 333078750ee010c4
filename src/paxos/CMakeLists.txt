rackfs_add_module(paxos
  SUBDIRECTORIES backup core storage
  DEPENDS rackfs_rpc
  TEST_DEPENDS rackfs_paxos_testing)
add_subdirectory(testing)

add_executable(paxos_benchmark paxos_benchmark_main.cc)
target_link_libraries(paxos_benchmark PRIVATE rackfs_paxos rackfs_linux_runtime)

rackfs_add_fuzzer(log_format RUNS 250000
  SOURCES storage/log_format.cc core/memory_log.cc DEPENDS rackfs_paxos)
rackfs_add_fuzzer(snapshot_format RUNS 1000000
  SOURCES storage/snapshot_format.cc core/memory_log.cc DEPENDS rackfs_paxos)
