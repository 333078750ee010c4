rackfs_add_module(rpc DEPENDS rackfs_runtime TEST_DEPENDS rackfs_simulated_runtime)

add_executable(rpc_benchmark rpc_benchmark_main.cc)
target_link_libraries(rpc_benchmark PRIVATE rackfs_rpc rackfs_linux_runtime)

if(RACKFS_BUILD_FUZZERS)
  # Compiles the parser again, with coverage instrumentation.
  add_executable(frame_fuzzer frame_fuzzer.cc frame.cc)
  target_compile_options(frame_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_options(frame_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(frame_fuzzer PRIVATE rackfs_runtime)
endif()
