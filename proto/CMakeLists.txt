file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})

foreach(schema ${schemas})
  get_filename_component(stem ${schema} NAME_WE)
  list(APPEND generated_files ${generated_directory}/proto/${stem}.pb.cc
       ${generated_directory}/proto/${stem}.pb.h)
endforeach()

add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${generated_directory} ${schemas}
  DEPENDS ${schemas})

add_library(rackfs_proto STATIC ${generated_files})
target_include_directories(rackfs_proto SYSTEM PUBLIC ${generated_directory})
target_link_libraries(rackfs_proto PUBLIC rackfs_protobuf)
