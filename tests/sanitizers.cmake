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
    sanitized_test(${program} ${program} ${without_soak}:LogTest.DamageToAnySyncedVote*)
  endforeach()
  foreach(shard RANGE 23)
    sanitized_test(scenarios-${shard}
      ${CMAKE_COMMAND} -E env GTEST_TOTAL_SHARDS=24 GTEST_SHARD_INDEX=${shard} $<TARGET_FILE:scenarios> ${without_soak})
    # The longest tests start first.
    set_tests_properties(address:scenarios-${shard} PROPERTIES COST 200)
  endforeach()
  set_tests_properties(address:unit_client PROPERTIES COST 300)
  sanitized_test(simulator keelhold-sim --seeds 1..15 --jobs 8)
  sanitized_test(fuzzers ${CMAKE_SOURCE_DIR}/scripts/fuzz ${CMAKE_BINARY_DIR}/corpus 5 8)
  set_tests_properties(address:simulator address:fuzzers PROPERTIES PROCESSORS 8)
elseif(KEELHOLD_SANITIZER STREQUAL "thread")
  # tests/cluster/test_data_races.py runs the image.
  add_custom_target(sanitized DEPENDS unit_net keelhold-replica keelhold-vault keelhold-door)
  sanitized_test(unit_net unit_net ${without_soak})
endif()
