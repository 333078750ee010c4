file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})

# One command for each schema, so that an edit regenerates only that schema and its importers.
foreach(schema ${schemas})
  get_filename_component(stem ${schema} NAME_WE)
  set(output_prefix ${generated_directory}/proto/${stem}.pb)
  add_custom_command(
    OUTPUT ${output_prefix}.cc ${output_prefix}.h
    COMMAND protobuf::protoc --proto_path=${PROJECT_SOURCE_DIR} --cpp_out=${generated_directory}
            --dependency_out=${output_prefix}.d ${schema}
    DEPENDS ${schema}
    DEPFILE ${output_prefix}.d)
  list(APPEND generated_files ${output_prefix}.cc ${output_prefix}.h)
endforeach()

add_library(rackfs_proto STATIC ${generated_files})
target_include_directories(rackfs_proto SYSTEM PUBLIC ${generated_directory})
target_link_libraries(rackfs_proto PUBLIC rackfs_protobuf)
