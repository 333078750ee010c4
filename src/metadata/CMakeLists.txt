rackfs_add_module(metadata
  SUBDIRECTORIES changes mutations namespace queries snapshot teams
  DEPENDS rackfs_cluster_state rackfs_common rackfs_protocol)

add_executable(metadata_benchmark metadata_benchmark_main.cc)
target_link_libraries(metadata_benchmark PRIVATE rackfs_metadata)

get_target_property(metadata_sources rackfs_metadata SOURCES)
rackfs_add_fuzzer(metadata RUNS 6000
  SOURCES ${metadata_sources} DEPENDS rackfs_cluster_state rackfs_protocol)
