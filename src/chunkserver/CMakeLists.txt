rackfs_add_module(chunkserver DEPENDS rackfs_protocol TEST_DEPENDS rackfs_simulated_runtime)

add_executable(chunkserver_benchmark chunkserver_benchmark_main.cc)
target_link_libraries(chunkserver_benchmark PRIVATE rackfs_chunkserver rackfs_linux_runtime)

if(RACKFS_BUILD_FUZZERS)
  # Compiles the parsers again, with coverage instrumentation.
  add_executable(replica_fuzzer replica_fuzzer.cc replica.cc replica_format.cc replica_index.cc
                 replica_inspector.cc replica_name.cc replica_reader.cc)
  target_compile_options(replica_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(replica_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(replica_fuzzer PRIVATE rackfs_chunkserver rackfs_simulated_runtime)
endif()
