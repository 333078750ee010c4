rackfs_add_module(runtime DEPENDS rackfs_common TEST_DEPENDS rackfs_simulated_runtime)

foreach(directory linux simulated)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
