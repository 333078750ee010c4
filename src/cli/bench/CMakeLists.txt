rackfs_add_module(bench DEPENDS rackfs_cli)
