keelhold_command_program(gateway USES keelhold_index keelhold_payroll keelhold_cluster)
target_sources(keelhold-gateway PRIVATE ../gateway_options.cpp ../index_options.cpp)
# Each request is allocated on one thread and freed on another, which the C library's allocator does slowly. See
# journal/http-path-speed.md. A sanitizer brings its own allocator.
if(NOT KEELHOLD_SANITIZER)
  target_link_libraries(keelhold-gateway PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,${jemalloc_archive}>)
endif()
