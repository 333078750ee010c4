rackfs_add_module(master
  SUBDIRECTORIES delegation
  DEPENDS rackfs_control rackfs_metadata rackfs_paxos rackfs_protocol)
