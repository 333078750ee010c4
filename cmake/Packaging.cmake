# The shared client library, the installed files and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
set(packaging_directory ${PROJECT_SOURCE_DIR}/packaging)

add_library(rackfs_library SHARED $<TARGET_OBJECTS:rackfs_client> $<TARGET_OBJECTS:rackfs_mirror>)
target_link_libraries(rackfs_library PRIVATE rackfs_client INTERFACE absl::statusor Threads::Threads)
target_include_directories(rackfs_library INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_compile_features(rackfs_library INTERFACE cxx_std_20)
target_link_options(rackfs_library PRIVATE LINKER:--version-script=${packaging_directory}/exports.map)
if(NOT RACKFS_SANITIZERS)
  target_link_options(rackfs_library PRIVATE LINKER:--no-undefined)
endif()
# Before 1.0, each minor version may change the ABI.
set_target_properties(rackfs_library PROPERTIES OUTPUT_NAME rackfs EXPORT_NAME client
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rackfs)
write_basic_package_version_file(rackfs-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS rackfs)
install(TARGETS rackfs_library EXPORT rackfs-targets)
install(EXPORT rackfs-targets NAMESPACE rackfs:: DESTINATION ${cmake_package_directory})
install(FILES ${packaging_directory}/rackfs-config.cmake
              ${PROJECT_BINARY_DIR}/rackfs-config-version.cmake
        DESTINATION ${cmake_package_directory})
file(RELATIVE_PATH relative_include_directory
     ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(${packaging_directory}/rackfs.pc.in rackfs.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/rackfs.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(DIRECTORY include/rackfs TYPE INCLUDE)
install(DIRECTORY ${packaging_directory}/systemd/ DESTINATION lib/systemd/system)
install(FILES ${packaging_directory}/completion.sh RENAME rackfs
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY ${packaging_directory}/prometheus DESTINATION ${CMAKE_INSTALL_DATADIR}/rackfs)
install(DIRECTORY docs examples TYPE DOC)
install(FILES CHANGELOG.md TYPE DOC)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "rackfs maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "distributed store for large files, replicated across racks")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Masters, chunkservers, the command line, the S3 gateway and the C++ client library.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS fuse3)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "bash-completion, libabsl-dev")
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging_directory}/debian/*)
include(CPack)
