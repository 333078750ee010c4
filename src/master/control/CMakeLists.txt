rackfs_add_module(control
  SUBDIRECTORIES inventory liveness placement repair
  DEPENDS rackfs_cluster_state rackfs_protocol rackfs_restore
  TEST_DEPENDS rackfs_control_model rackfs_linux_runtime rackfs_simulated_runtime)
add_subdirectory(model)
