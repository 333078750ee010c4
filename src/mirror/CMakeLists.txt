rackfs_add_module(mirror DEPENDS rackfs_client)
