file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/(main|cheap_signature|.*_test)\\.cpp$")
add_library(keelhold_sim STATIC ${sources})
target_link_libraries(keelhold_sim
  PUBLIC keelhold_fakes keelhold_replica keelhold_vault keelhold_warden keelhold_host keelhold_admin
         keelhold_disaster)
keelhold_use_precompiled(keelhold_sim simulator)
# Compiled into each program that links the simulator, where it wins over the library's real signatures.
target_sources(keelhold_sim INTERFACE cheap_signature.cpp)

add_executable(keelhold-sim main.cpp)
target_link_libraries(keelhold-sim PRIVATE keelhold_sim)
keelhold_use_precompiled(keelhold-sim simulator)
if(NOT KEELHOLD_SANITIZER)
  # A seed spends a seventh of its time in glibc's allocator.
  find_library(quick_allocator libtcmalloc_minimal.a REQUIRED)
  target_link_libraries(keelhold-sim PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${quick_allocator}>")
endif()
add_test(NAME some_seeds COMMAND keelhold-sim --seeds 1..40 --jobs 8)
set_tests_properties(some_seeds PROPERTIES PROCESSORS 8 COST 1000 LABELS first)
add_test(NAME simulator COMMAND keelhold-sim --seeds 1..300 --jobs 8)
add_test(NAME simulator_restores COMMAND keelhold-sim --restores --seeds 1..40 --jobs 8)
add_test(NAME simulator_spares COMMAND keelhold-sim --spares --seeds 1..30 --jobs 8)
add_test(NAME simulator_restored_spares COMMAND keelhold-sim --spares --restores --seeds 1..10 --jobs 8)
set_tests_properties(simulator simulator_restores simulator_spares simulator_restored_spares
  PROPERTIES PROCESSORS 8 COST 1000)

add_executable(simulator_test simulator_test.cpp)
target_link_libraries(simulator_test PRIVATE keelhold_sim keelhold_test_ledger GTest::gmock_main)
keelhold_use_precompiled(simulator_test simulator)
keelhold_shards("" simulator_test ${without_soak})
