rackfs_add_module(master
  SUBDIRECTORIES compaction delegation encoding service
  DEPENDS rackfs_control rackfs_metadata rackfs_paxos rackfs_protocol)
add_subdirectory(restore)
