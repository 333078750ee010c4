pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.12)
rackfs_add_module(fuse SUBDIRECTORIES kernel DEPENDS rackfs_client PkgConfig::fuse3)
target_compile_definitions(rackfs_fuse PRIVATE FUSE_USE_VERSION=312)
