# What each sanitizer's preset builds, and the tests that `ctest --preset` runs there.
set(KEELHOLD_SANITIZER "" CACHE STRING "address, thread or nothing; its preset has the flags")

function(sanitized_test name)
  add_test(NAME ${KEELHOLD_SANITIZER}:${name} COMMAND ${ARGN})
endfunction()

if(KEELHOLD_SANITIZER STREQUAL "address")
  add_subdirectory(fuzz)
  list(TRANSFORM folders REPLACE ".*/" unit_ OUTPUT_VARIABLE unit_tests)
  add_custom_target(sanitized DEPENDS ${unit_tests} scenarios keelhold-sim keelhold-fuzz)
  # It runs in the sandbox, where the sanitizers' runtime finds no /proc.
  target_compile_options(intruder PRIVATE -fno-sanitize=all)
  target_link_options(intruder PRIVATE -fno-sanitize=all)

  foreach(program ${unit_tests})
    # That one reads a log 260,000 times. The fuzzers damage logs instead.
    keelhold_shards(address: ${program} ${without_soak}:LogTest.DamageToAnySyncedVote*)
  endforeach()
  # The slowest scenarios take minutes here, and fixed shards would put some of them behind each other. So each
  # scenario is a job, and the slow suites start first.
  include(GoogleTest)
  function(sanitized_scenarios filter cost)
    gtest_discover_tests(scenarios TEST_PREFIX address: TEST_FILTER ${filter} NO_PRETTY_VALUES
      DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 PROPERTIES LABELS scenarios COST ${cost})
  endfunction()
  set(slow */Moving*:StarvedSuccessors.*:Witnessed.*:*/WitnessedMoments.*:SlowStarts.*:ChokedLinks*:FullPools.*:QuietBackups.*:MuteDoors.*:WitnessHosts.*:*/CensoringDoors.*)
  sanitized_scenarios(${slow} 500)
  sanitized_scenarios(-Soak*:*/Soak*:${slow} 50)
  sanitized_test(simulator keelhold-sim --seeds 1..15 --jobs 8)
  sanitized_test(fuzzers ${CMAKE_SOURCE_DIR}/scripts/fuzz ${CMAKE_BINARY_DIR}/corpus 5 8)
  set_tests_properties(address:simulator address:fuzzers PROPERTIES PROCESSORS 8 COST 1000)
elseif(KEELHOLD_SANITIZER STREQUAL "thread")
  # tests/cluster/test_data_races.py runs the image.
  add_custom_target(sanitized DEPENDS unit_net keelhold-replica keelhold-vault keelhold-door)
  keelhold_shards(thread: unit_net ${without_soak})
endif()
