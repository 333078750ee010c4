rackfs_add_module(client
  SUBDIRECTORIES masters read transfer tree write
  DEPENDS rackfs_linux_runtime rackfs_protocol
  TEST_DEPENDS rackfs_simulation
  TEST_SHARD_COUNT 4)

add_executable(store_file ${PROJECT_SOURCE_DIR}/examples/store_file.cc)
target_link_libraries(store_file PRIVATE rackfs_client)

add_executable(client_benchmark client_benchmark_main.cc)
target_link_libraries(client_benchmark PRIVATE rackfs_client)
