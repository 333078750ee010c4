find_package(pugixml REQUIRED)
rackfs_add_module(s3 DEPENDS rackfs_client rackfs_http pugixml::pugixml)
