rackfs_add_module(linux_runtime DEPENDS rackfs_runtime OpenSSL::SSL ${RACKFS_IPSEC_MB_LIBRARY})
