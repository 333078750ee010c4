rackfs_add_module(metadata DEPENDS rackfs_cluster_state rackfs_common)

add_executable(metadata_benchmark metadata_benchmark_main.cc)
target_link_libraries(metadata_benchmark PRIVATE rackfs_metadata)

if(RACKFS_BUILD_FUZZERS)
  # Compiles the state machine again, with coverage instrumentation.
  get_target_property(metadata_sources rackfs_metadata SOURCES)
  add_executable(metadata_fuzzer metadata_fuzzer.cc ${metadata_sources})
  target_compile_options(metadata_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(metadata_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(metadata_fuzzer PRIVATE rackfs_cluster_state)
endif()
