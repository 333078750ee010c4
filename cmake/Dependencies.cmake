find_package(absl REQUIRED)
find_package(Boost 1.81 REQUIRED CONFIG)
find_package(GTest REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET GLOBAL prometheus-cpp-core)
find_package(ZLIB REQUIRED)
find_library(RACKFS_IPSEC_MB_LIBRARY IPSec_MB REQUIRED)

# Executables link Abseil and Protobuf statically, which saves the loading of 30 shared objects in
# each command. The shared client library must use the same Abseil as the program that loads it.
set(is_shared_library $<STREQUAL:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY>)

# lld needs no particular order of archives.
file(GLOB abseil_archives ${absl_DIR}/../../libabsl_*.a)
list(FILTER abseil_archives EXCLUDE REGEX "test|flags|scoped_set_env")
add_library(rackfs_abseil INTERFACE)
target_link_libraries(rackfs_abseil INTERFACE
  "$<${is_shared_library}:absl::flat_hash_map;absl::statusor;absl::str_format;absl::time>"
  "$<$<NOT:${is_shared_library}>:${abseil_archives}>")

find_library(RACKFS_PROTOBUF_ARCHIVE libprotobuf.a REQUIRED)
add_library(rackfs_protobuf INTERFACE)
target_link_libraries(rackfs_protobuf INTERFACE
  $<IF:${is_shared_library},protobuf::libprotobuf,${RACKFS_PROTOBUF_ARCHIVE}> ZLIB::ZLIB)

# Executables link this allocator; see journal/master-request-path.md. A sanitizer has its own.
add_library(rackfs_allocator INTERFACE)
if(NOT RACKFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(rackfs_allocator INTERFACE PkgConfig::jemalloc)
endif()
