# keelhold_shards(prefix program filter): the program's tests as ctest's jobs <prefix><program>-N, labelled with
# its name. There is one for every three source files, so the jobs stay short as the program grows.
function(keelhold_shards prefix program filter)
  get_target_property(sources ${program} SOURCES)
  list(LENGTH sources files)
  math(EXPR last "${files} / 3")
  math(EXPR count "${last} + 1")
  foreach(shard RANGE ${last})
    set(name ${prefix}${program}-${shard})
    add_test(NAME ${name} COMMAND ${program} ${filter})
    # The highest cost starts first, and the largest programs have the longest tests.
    set_tests_properties(${name} PROPERTIES
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${count};GTEST_SHARD_INDEX=${shard}" LABELS ${program} COST ${files})
  endforeach()
endfunction()
