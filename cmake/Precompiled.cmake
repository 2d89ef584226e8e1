# Precompiled headers; see journal/build-speed.md. Only clang uses them, so that GCC's compilations still find a
# missing #include.

# CMake would mark them as system headers, which silences their warnings.
set(CMAKE_PCH_PROLOGUE "")

# keelhold_precompile(name headers...): each header is named as an #include would name it.
function(keelhold_precompile name)
  if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    return()
  endif()
  set(source ${CMAKE_BINARY_DIR}/precompiled.cpp)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(precompiled_${name} OBJECT EXCLUDE_FROM_ALL ${source})
  target_include_directories(precompiled_${name} PRIVATE ${CMAKE_SOURCE_DIR}/src ${CMAKE_SOURCE_DIR}/tests)
  target_compile_definitions(precompiled_${name} PRIVATE GTEST_HAS_PTHREAD=1)  # as GTest::gtest defines it
  # Given a path, CMake would write this checkout's own into what the cache hashes.
  list(TRANSFORM ARGN REPLACE ".+" "<\\0$<ANGLE-R>")
  target_precompile_headers(precompiled_${name} PRIVATE ${ARGN})
endfunction()

function(keelhold_use_precompiled target name)
  if(TARGET precompiled_${name})
    target_precompile_headers(${target} REUSE_FROM precompiled_${name})
    # A program's files would get -fPIE, and clang refuses a header that was compiled otherwise.
    target_compile_options(${target} PRIVATE -fPIC)
  endif()
endfunction()

# A change to a header that is named here rebuilds all that uses it, so name only what nearly all include anyway.
set(common_headers
    deque filesystem list map mutex set thread unordered_map boost/unordered/unordered_flat_map.hpp
    protocol/journal_entry.hpp protocol/verifier.hpp)
keelhold_precompile(layers ${common_headers})
keelhold_precompile(commands ${common_headers} CLI/CLI.hpp nlohmann/json.hpp)
keelhold_precompile(units ${common_headers} gmock/gmock.h fakes/test_cluster.hpp)
keelhold_precompile(simulator ${common_headers} gtest/gtest.h sim/world.hpp)
