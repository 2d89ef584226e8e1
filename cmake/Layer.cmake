add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these falsely inside the standard library once it has inlined enough.
  add_compile_options(-Wno-maybe-uninitialized -Wno-array-bounds -Wno-stringop-overflow -Wno-restrict)
endif()

# keelhold_layer(name [NO_PRECOMPILED] USES targets...): the library keelhold_<name>, made of this folder's
# sources except main.cpp.
function(keelhold_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 layer "NO_PRECOMPILED" "" "USES")
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(keelhold_${name} STATIC ${sources})
  target_include_directories(keelhold_${name} PUBLIC $<BUILD_INTERFACE:${CMAKE_SOURCE_DIR}/src>)
  target_link_libraries(keelhold_${name} PUBLIC ${layer_USES})
  if(NOT layer_NO_PRECOMPILED)
    keelhold_use_precompiled(keelhold_${name} layers)
  endif()
endfunction()

# Every replica runs these for every request, on one thread. By default either compiler would make a call for
# each struct of the codec, or copy whole rows for one field. See journal/a-cheap-executor.md and
# journal/an-executor-that-is-late.md.
function(keelhold_inline_deeply)
  if(KEELHOLD_SANITIZER)
    return()
  elseif(CMAKE_CXX_COMPILER_ID STREQUAL "Clang")
    set(options -mllvm -inline-threshold=1500)
  else()
    set(options --param=max-inline-insns-auto=200 --param=max-inline-insns-single=500
                --param=inline-unit-growth=300 --param=early-inlining-insns=14)
  endif()
  set_source_files_properties(${ARGN} PROPERTIES COMPILE_OPTIONS "${options}")
endfunction()
