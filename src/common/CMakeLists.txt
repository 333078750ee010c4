rackfs_add_module(common
  DEPENDS rackfs_proto absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
          absl::flat_hash_set absl::status absl::statusor absl::str_format absl::strings
          absl::time Boost::headers OpenSSL::Crypto PkgConfig::isal PkgConfig::prometheus
          spdlog::spdlog Threads::Threads)
