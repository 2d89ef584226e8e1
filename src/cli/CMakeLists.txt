# What every program with commands is made of.
set(shared arguments.cpp options.cpp output.cpp program.cpp)
add_library(keelhold_cli STATIC ${shared})
target_link_libraries(keelhold_cli PUBLIC keelhold_client nlohmann_json::nlohmann_json)
set_source_files_properties(program.cpp PROPERTIES COMPILE_DEFINITIONS KEELHOLD_VERSION="${PROJECT_VERSION}")
keelhold_use_precompiled(keelhold_cli commands)

# A library, so that tests can hold its rows to the checker.
add_library(keelhold_export STATIC detailed_export.cpp)
target_link_libraries(keelhold_export PUBLIC keelhold_audit keelhold_client)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources ${shared} detailed_export.cpp)
add_executable(keelhold ${sources})
target_link_libraries(keelhold PRIVATE keelhold_cli keelhold_export keelhold_admin keelhold_index keelhold_cluster keelhold_console)
keelhold_use_precompiled(keelhold commands)

# keelhold_command_program(name USES targets...): the program keelhold-<name>, made of this folder's sources, to
# which `keelhold` hands the commands that commands.inc gives it. It is built and packaged with `keelhold`.
function(keelhold_command_program name)
  cmake_parse_arguments(PARSE_ARGV 1 program "" "" "USES")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(keelhold-${name} ${sources})
  target_link_libraries(keelhold-${name} PRIVATE keelhold_cli ${program_USES})
  keelhold_use_precompiled(keelhold-${name} commands)
  add_dependencies(keelhold keelhold-${name})
  install(TARGETS keelhold-${name} DESTINATION lib/keelhold/bin COMPONENT server EXCLUDE_FROM_ALL)
endfunction()

add_subdirectory(gateway)
add_subdirectory(lab)
add_subdirectory(store)
add_subdirectory(upgrade)
