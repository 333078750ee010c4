# find_package(rackfs) defines the target rackfs::client.
include(CMakeFindDependencyMacro)
find_dependency(absl)
find_dependency(Threads)
include(${CMAKE_CURRENT_LIST_DIR}/rackfs-targets.cmake)
