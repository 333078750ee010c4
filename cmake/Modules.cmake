# rackfs_add_module(NAME [SUBDIRECTORIES directory...] [DEPENDS target...] [TEST_DEPENDS target...])
#
# Builds the .cc files of the current directory and of SUBDIRECTORIES as the library rackfs_NAME, and
# their _test.cc files as the executable NAME_test, which CTest runs.
# TEST_FILTER selects its tests, and TEST_SHARD_COUNT divides them between parallel processes.
function(rackfs_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "TEST_SHARD_COUNT;TEST_FILTER"
                        "SUBDIRECTORIES;DEPENDS;TEST_DEPENDS")
  list(TRANSFORM module_SUBDIRECTORIES APPEND /*.cc OUTPUT_VARIABLE subdirectory_patterns)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${subdirectory_patterns})
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|_main|_fuzzer)\\.cc$")

  add_library(rackfs_${name} STATIC ${sources})
  target_include_directories(rackfs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                             ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(rackfs_${name} PUBLIC ${module_DEPENDS})
  rackfs_use_precompiled_headers(rackfs_${name} library)

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE rackfs_${name} ${module_TEST_DEPENDS} GTest::gmock_main)
    rackfs_use_precompiled_headers(${name}_test test)
    set(command ${name}_test)
    if(module_TEST_FILTER)
      list(APPEND command --gtest_filter=${module_TEST_FILTER})
    endif()
    if(module_TEST_SHARD_COUNT)
      math(EXPR last_index "${module_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}_test_${index} COMMAND ${command})
        set_property(TEST ${name}_test_${index} PROPERTY ENVIRONMENT
                     GTEST_TOTAL_SHARDS=${module_TEST_SHARD_COUNT} GTEST_SHARD_INDEX=${index})
      endforeach()
    else()
      add_test(NAME ${name}_test COMMAND ${command})
    endif()
  endif()
endfunction()

# rackfs_add_fuzzer(NAME RUNS count SOURCES file... DEPENDS target...)
#
# With RACKFS_BUILD_FUZZERS, builds NAME_fuzzer.cc as a libFuzzer program that CTest runs on the same
# RUNS inputs each time. SOURCES are compiled again, with coverage instrumentation.
#
# A fixed seed alone does not fix the inputs, because addresses affect the stack depth, the traced
# comparisons and the coverage of hash tables. LeakSanitizer still runs at exit.
function(rackfs_add_fuzzer name)
  if(NOT RACKFS_BUILD_FUZZERS)
    return()
  endif()
  cmake_parse_arguments(PARSE_ARGV 1 fuzzer "" RUNS "SOURCES;DEPENDS")
  add_executable(${name}_fuzzer ${name}_fuzzer.cc ${fuzzer_SOURCES})
  target_compile_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer -fno-sanitize-coverage=stack-depth)
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  target_link_libraries(${name}_fuzzer PRIVATE ${fuzzer_DEPENDS})

  # Containers can forbid disabling address space randomization.
  execute_process(COMMAND setarch --addr-no-randomize true RESULT_VARIABLE exit_status ERROR_QUIET)
  if(exit_status EQUAL 0)
    set(launcher setarch --addr-no-randomize)
  endif()
  add_test(NAME ${name}_fuzzer COMMAND ${launcher} $<TARGET_FILE:${name}_fuzzer>
           -seed=1 -runs=${fuzzer_RUNS} -use_cmp=0 -detect_leaks=0 -timeout=1200)
endfunction()
