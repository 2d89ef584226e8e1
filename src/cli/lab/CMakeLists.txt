keelhold_command_program(lab USES keelhold_attack_command keelhold_bench keelhold_cluster keelhold_console)

# A sanitizer brings an allocator of its own.
if(NOT KEELHOLD_SANITIZER)
  target_link_libraries(keelhold-lab PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${jemalloc_archive}>")
endif()
