rackfs_add_module(protocol DEPENDS rackfs_rpc)
