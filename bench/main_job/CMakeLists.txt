# run.py links these sources against the version under test. This target gives the linter their flags.
add_library(main_job_load OBJECT EXCLUDE_FROM_ALL load_main.cc rackfs_store.cc rados_store.cc)
target_include_directories(main_job_load PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
