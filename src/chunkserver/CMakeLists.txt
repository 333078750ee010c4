rackfs_add_module(chunkserver
  SUBDIRECTORIES cache disk parity repair replica service
  DEPENDS rackfs_erasure rackfs_protocol
  TEST_DEPENDS rackfs_simulated_runtime)

add_executable(chunkserver_benchmark chunkserver_benchmark_main.cc)
target_link_libraries(chunkserver_benchmark PRIVATE rackfs_chunkserver rackfs_linux_runtime)

rackfs_add_fuzzer(replica RUNS 40000
  SOURCES replica/replica.cc replica/replica_format.cc replica/replica_index.cc
          replica/replica_inspector.cc replica/replica_name.cc replica/replica_reader.cc
  DEPENDS rackfs_chunkserver rackfs_simulated_runtime)
