find_package(CLI11 REQUIRED)

rackfs_add_module(simulation
  DEPENDS rackfs_chunkserver rackfs_client rackfs_master rackfs_simulated_runtime)

add_executable(rackfs_simulate simulate_main.cc)
target_link_libraries(rackfs_simulate PRIVATE rackfs_simulation CLI11::CLI11)

add_test(NAME simulation_fixed_seeds COMMAND rackfs_simulate --seeds 1..100)
