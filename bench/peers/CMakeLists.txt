# Needs librados-dev and libcurl4-openssl-dev, so it is built only on request.
add_executable(peer_load EXCLUDE_FROM_ALL peer_load_main.cc http_clients.cc posix_client.cc
               rados_client.cc)
target_link_libraries(peer_load PRIVATE rackfs_bench curl rados)
