find_package(CLI11 REQUIRED)

# The two longest tests run beside the others.
set(record_test SimulationTest.RecordsOf64Writers*)
set(model_test SimulationTest.RandomOperationSequences*)

rackfs_add_module(simulation
  SUBDIRECTORIES compaction harness repair restore workloads
  DEPENDS rackfs_chunkserver rackfs_client rackfs_master rackfs_simulated_runtime
  TEST_FILTER -${record_test}:${model_test}
  TEST_SHARD_COUNT 8)

add_executable(rackfs_simulate simulate_main.cc)
target_link_libraries(rackfs_simulate PRIVATE rackfs_simulation CLI11::CLI11)

add_executable(repair_benchmark repair_benchmark_main.cc)
target_link_libraries(repair_benchmark PRIVATE rackfs_simulation)

add_executable(overload_benchmark overload_benchmark_main.cc)
target_link_libraries(overload_benchmark PRIVATE rackfs_simulation CLI11::CLI11)

add_executable(parity_benchmark parity_benchmark_main.cc)
target_link_libraries(parity_benchmark PRIVATE rackfs_simulation CLI11::CLI11)

add_executable(popular_file_benchmark popular_file_benchmark_main.cc)
target_link_libraries(popular_file_benchmark PRIVATE rackfs_simulation CLI11::CLI11)

add_executable(spinning_disk_benchmark spinning_disk_benchmark_main.cc)
target_link_libraries(spinning_disk_benchmark PRIVATE rackfs_simulation)

if(NOT RACKFS_SANITIZERS)
  # Too slow under AddressSanitizer, and the seeds below append records too.
  add_test(NAME simulation_record_test COMMAND simulation_test --gtest_filter=${record_test})
  # Slowed operations on two disks outlast the faults, and the third replica is damaged.
  add_test(NAME simulation_slowed_disks COMMAND rackfs_simulate --seed 924712)
  set_tests_properties(simulation_record_test simulation_slowed_disks PROPERTIES LABELS long)
  # Each of these seeds has once lowered a margin.
  foreach(name parity_3011 parity_3025 parity_3078 parity_3172 parity_3200 cold_3099)
    string(REPLACE "_" ";--seed;" arguments ${name})
    add_test(NAME simulation_margins_${name} COMMAND rackfs_simulate --check-margins --variant ${arguments})
    set_tests_properties(simulation_margins_${name} PROPERTIES LABELS long)
  endforeach()
endif()
# ThreadSanitizer has nothing to find in a simulation, which uses one thread.
if(NOT RACKFS_SANITIZERS STREQUAL "thread")
  add_test(NAME simulation_model_test COMMAND simulation_test --gtest_filter=${model_test})
  add_test(NAME simulation_fixed_seeds COMMAND rackfs_simulate --seeds 1..100 --require-coverage)
  set(variants three-masters even-masters large parity cold rollback restore streams wide)
  foreach(variant ${variants})
    add_test(NAME simulation_${variant} COMMAND rackfs_simulate --seeds 1..20 --variant ${variant})
  endforeach()
  set_tests_properties(simulation_model_test PROPERTIES LABELS long)
  # Each of these runs one seed for each core, and a seed takes over 600 MB under AddressSanitizer.
  list(TRANSFORM variants PREPEND simulation_)
  set_tests_properties(simulation_fixed_seeds ${variants} PROPERTIES LABELS long RESOURCE_LOCK cores)
endif()
