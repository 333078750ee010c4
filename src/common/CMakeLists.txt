rackfs_add_module(common
  DEPENDS rackfs_proto rackfs_abseil Boost::headers OpenSSL::Crypto PkgConfig::isal
          PkgConfig::prometheus spdlog::spdlog Threads::Threads)
set_source_files_properties(release_version.cc PROPERTIES
                            COMPILE_DEFINITIONS RACKFS_VERSION="${PROJECT_VERSION}")
