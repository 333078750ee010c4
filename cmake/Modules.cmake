# rackfs_add_module(NAME [DEPENDS target...] [TEST_DEPENDS target...])
#
# Builds the .cc files of the current directory as the library rackfs_NAME, and its _test.cc files
# as the executable NAME_test, which CTest runs.
function(rackfs_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_main|_fuzzer)\\.cc$")

  add_library(rackfs_${name} STATIC ${sources})
  target_include_directories(rackfs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                             ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(rackfs_${name} PUBLIC ${module_DEPENDS})

  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE rackfs_${name} ${module_TEST_DEPENDS} GTest::gmock_main)
    add_test(NAME ${name}_test COMMAND ${name}_test)
  endif()
endfunction()
