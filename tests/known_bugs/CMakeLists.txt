# CTest does not run this program; test_simulated_scenarios.py judges its measurements.
add_executable(known_bug_scenarios cluster_scenarios.cc cold_scenarios.cc
  model_scenarios.cc overload_scenarios.cc recovery_scenarios.cc)
target_link_libraries(known_bug_scenarios PRIVATE rackfs_control_model rackfs_paxos_testing rackfs_simulation
  GTest::gmock_main)
