rackfs_add_module(paxos DEPENDS rackfs_rpc)
