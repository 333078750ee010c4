find_package(nlohmann_json REQUIRED)

rackfs_add_module(monitoring DEPENDS rackfs_client rackfs_http nlohmann_json::nlohmann_json)

file(GLOB asset_paths CONFIGURE_DEPENDS assets/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_paths})
foreach(path ${asset_paths})
  cmake_path(GET path FILENAME name)
  file(READ ${path} content)
  string(APPEND asset_entries "{\"/${name}\", R\"asset(${content})asset\"},\n")
endforeach()
configure_file(assets.cc.in assets.cc @ONLY)
target_sources(rackfs_monitoring PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cc)
