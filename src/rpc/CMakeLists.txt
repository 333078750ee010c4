rackfs_add_module(rpc DEPENDS rackfs_runtime)
