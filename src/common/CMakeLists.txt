rackfs_add_module(common
  DEPENDS rackfs_proto rackfs_abseil Boost::headers OpenSSL::Crypto PkgConfig::isal
          PkgConfig::prometheus spdlog::spdlog Threads::Threads)
