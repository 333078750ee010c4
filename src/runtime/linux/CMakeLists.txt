rackfs_add_module(linux_runtime DEPENDS rackfs_runtime OpenSSL::SSL)
