file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(keelhold-fuzz ${sources})
# libFuzzer without its main(), so that one program holds every target.
execute_process(
  COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=libclang_rt.fuzzer_no_main-${CMAKE_SYSTEM_PROCESSOR}.a
  OUTPUT_VARIABLE libfuzzer OUTPUT_STRIP_TRAILING_WHITESPACE)
target_link_libraries(keelhold-fuzz PRIVATE keelhold_sim keelhold_test_ledger keelhold_gateway keelhold_audit keelhold_console keelhold_bench ${libfuzzer})
keelhold_use_precompiled(keelhold-fuzz layers)
target_compile_definitions(keelhold-fuzz PRIVATE EXAMPLE_PLAN="${CMAKE_SOURCE_DIR}/deploy/cluster.toml")
set_source_files_properties(nacha.cpp PROPERTIES COMPILE_DEFINITIONS NACHA_FIXTURES="${CMAKE_SOURCE_DIR}/tests/fixtures/nacha")
