file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(keelhold ${sources})
target_link_libraries(keelhold PRIVATE
  keelhold_admin keelhold_gateway keelhold_cluster keelhold_console keelhold_attack_command keelhold_bench
  nlohmann_json::nlohmann_json)
target_include_directories(keelhold PRIVATE ${CMAKE_SOURCE_DIR})
target_compile_definitions(keelhold PRIVATE KEELHOLD_VERSION="${PROJECT_VERSION}")
keelhold_use_precompiled(keelhold commands)
