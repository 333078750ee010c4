rackfs_add_module(chunkserver DEPENDS rackfs_protocol TEST_DEPENDS rackfs_simulated_runtime)

add_executable(chunkserver_benchmark chunkserver_benchmark_main.cc)
target_link_libraries(chunkserver_benchmark PRIVATE rackfs_chunkserver rackfs_linux_runtime)

rackfs_add_fuzzer(replica RUNS 40000
  SOURCES replica.cc replica_format.cc replica_index.cc replica_inspector.cc replica_name.cc
          replica_reader.cc
  DEPENDS rackfs_chunkserver rackfs_simulated_runtime)
