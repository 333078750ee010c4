# Precompiles the third-party headers that most sources include; see journal/ci-duration.md.
#
# target_precompile_headers() would put the checkout's path into ccache's keys, and a file that another
# version of clang-tidy cannot read into compile_commands.json. Here the option reaches Clang through
# its environment, which neither tool examines. clang-tidy therefore still reports a missing #include.
set(library_headers
  algorithm array atomic chrono coroutine deque filesystem functional map memory optional random set
  span string thread vector
  absl/container/btree_map.h absl/container/btree_set.h absl/container/flat_hash_map.h
  absl/status/statusor.h absl/strings/str_cat.h absl/strings/str_format.h absl/time/time.h
  google/protobuf/extension_set.h google/protobuf/generated_message_reflection.h
  google/protobuf/message.h google/protobuf/unknown_field_set.h spdlog/spdlog.h)
set(test_headers ${library_headers} gmock/gmock.h gtest/gtest.h)

# Clang rejects a precompiled header whose language options differ from those of the source file.
string(TOUPPER "${CMAKE_BUILD_TYPE}" build_type)
separate_arguments(build_flags UNIX_COMMAND "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_${build_type}}")
get_directory_property(compile_options COMPILE_OPTIONS)
set(definitions $<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>)
list(APPEND compile_options $<TARGET_PROPERTY:GTest::gtest,INTERFACE_COMPILE_OPTIONS>)
# Cached dependency lists name the main file, so it is a header outside the checkout, without code.
find_file(RACKFS_PRECOMPILED_MAIN_FILE stdc-predef.h REQUIRED)
foreach(kind library test)
  list(TRANSFORM ${kind}_headers PREPEND --include= OUTPUT_VARIABLE include_options)
  add_custom_command(
    OUTPUT ${kind}_headers.pch
    COMMAND ${CMAKE_CXX_COMPILER} ${build_flags} ${compile_options} -std=c++${CMAKE_CXX_STANDARD} -fPIC
            "-D$<JOIN:${definitions},;-D>" ${include_options} -fpch-instantiate-templates
            -x c++-header ${RACKFS_PRECOMPILED_MAIN_FILE}
            -MD -MF ${kind}_headers.d -o ${kind}_headers.pch
    DEPFILE ${kind}_headers.d
    COMMAND_EXPAND_LISTS VERBATIM)
  add_custom_target(precompiled_${kind}_headers DEPENDS ${kind}_headers.pch)
endforeach()

# Compiles `target` with the precompiled headers of `kind`, which is library or test.
function(rackfs_use_precompiled_headers target kind)
  # The path must be relative, because spaces separate the options. Only Ninja has one working directory.
  if(NOT CMAKE_GENERATOR STREQUAL Ninja OR NOT PROJECT_IS_TOP_LEVEL)
    return()
  endif()
  add_dependencies(${target} precompiled_${kind}_headers)
  set_property(TARGET ${target} PROPERTY CXX_COMPILER_LAUNCHER
               env "CCC_OVERRIDE_OPTIONS=# +-fPIC +-include-pch +${kind}_headers.pch"
               ${CMAKE_CXX_COMPILER_LAUNCHER})
endfunction()
