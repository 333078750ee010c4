find_package(nlohmann_json REQUIRED)

rackfs_add_module(cli DEPENDS rackfs_client rackfs_linux_runtime nlohmann_json::nlohmann_json)

add_subdirectory(node)
add_subdirectory(local_cluster)
add_subdirectory(topology)
add_subdirectory(commands)
add_subdirectory(bench)

add_executable(rackfs rackfs_main.cc)
target_link_libraries(rackfs PRIVATE rackfs_cli_commands rackfs_bench rackfs_allocator)
