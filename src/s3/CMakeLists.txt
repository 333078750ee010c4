find_package(pugixml REQUIRED)
rackfs_add_module(s3 DEPENDS rackfs_client rackfs_http pugixml::pugixml)

add_executable(s3_benchmark s3_benchmark_main.cc)
target_link_libraries(s3_benchmark PRIVATE rackfs_s3)
