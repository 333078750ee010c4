rackfs_add_module(http DEPENDS rackfs_linux_runtime OpenSSL::SSL)
