find_package(nlohmann_json REQUIRED)

add_executable(audit_driver audit_driver_main.cc)
target_link_libraries(audit_driver PRIVATE rackfs_client nlohmann_json::nlohmann_json)

add_library(audit_clock_shift MODULE clock_shift.cc)
set_target_properties(audit_clock_shift PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(audit_driver audit_clock_shift)
