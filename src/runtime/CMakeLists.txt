rackfs_add_module(runtime DEPENDS rackfs_common)

foreach(directory linux simulated)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${directory}/CMakeLists.txt)
    add_subdirectory(${directory})
  endif()
endforeach()
