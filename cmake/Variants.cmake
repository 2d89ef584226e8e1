# Software diversity; see journal/variants.md. There are four compilations of the source, and each serves one
# group of seats, so that at most f seats share one. A variant is a compilation with an allocator. The build
# stops one step short of a program: an agent does the last link, in a new order, whenever it starts a process.
# A build tree makes one compilation: its preset names it, and chooses its compiler.
set(KEELHOLD_COMPILATION clang CACHE STRING "The compilation that this tree builds")
set(KEELHOLD_IMAGES ${CMAKE_BINARY_DIR}/images CACHE PATH "Holds a folder for each compilation")

set(CMAKE_POSITION_INDEPENDENT_CODE ON)
# The linker can move only whole sections.
add_compile_options(-fstack-protector-strong -fstack-clash-protection -ffunction-sections -fdata-sections)
add_link_options(-pie LINKER:-z,relro,-z,now,-z,noexecstack)

# Never give a compilation to another group: during an upgrade, both groups would run much the same code.
if(KEELHOLD_COMPILATION STREQUAL "clang")
  set(seat_group 0)
  set(cores_per_door_thread 10)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
elseif(KEELHOLD_COMPILATION STREQUAL "gcc")
  set(seat_group 1)
  set(cores_per_door_thread 8)
  add_compile_definitions(_FORTIFY_SOURCE=3)
  add_compile_options(-fcf-protection=full)
elseif(KEELHOLD_COMPILATION STREQUAL "clang-cfi")
  set(seat_group 2)
  set(cores_per_door_thread 9)
  set(guarded_control_flow -flto=thin -fvisibility=hidden -fsanitize=cfi-vcall,safe-stack)
  add_compile_definitions(_FORTIFY_SOURCE=2)
  add_compile_options(${guarded_control_flow} -ftrivial-auto-var-init=zero)
  add_link_options(${guarded_control_flow})
elseif(KEELHOLD_COMPILATION STREQUAL "gcc-zeroing")
  set(seat_group 3)
  set(cores_per_door_thread 9)
  add_compile_definitions(_GLIBCXX_ASSERTIONS _FORTIFY_SOURCE=2)
  add_compile_options(-fzero-call-used-regs=used-gpr -ftrivial-auto-var-init=zero)
else()
  message(FATAL_ERROR "There is no compilation ${KEELHOLD_COMPILATION}")
endif()
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC would copy into small buffers with `rep movs`, which takes longer to start than a hash does to finish.
  add_compile_options(-mstringop-strategy=libcall)
endif()

# Makes an executable's target yield <name>.o, which an agent can link, in place of a program.
function(keelhold_prelink target)
  set(script ${PROJECT_SOURCE_DIR}/scripts/prelink)
  file(STRINGS ${PROJECT_SOURCE_DIR}/src/os/config_file.hpp format REGEX "stored_format = ")
  string(REGEX REPLACE ".* = ([0-9]+).*" "\\1" format "${format}")
  set_target_properties(${target} PROPERTIES
    SUFFIX .o CXX_LINKER_LAUNCHER "${script};${seat_group};${format}" LINK_DEPENDS ${script})
endfunction()

# Each allocator is an archive, which is linked whole. The C library's own needs an empty one.
find_library(jemalloc_archive libjemalloc_pic.a REQUIRED)
find_library(tcmalloc_archive libtcmalloc_minimal.a REQUIRED)
set(glibc_archive ${CMAKE_BINARY_DIR}/empty.a)
file(CONFIGURE OUTPUT ${glibc_archive} CONTENT "!<arch>\n")
foreach(images ${KEELHOLD_IMAGES} ${KEELHOLD_IMAGES}-drill)
  foreach(allocator glibc jemalloc tcmalloc)
    set(copy ${images}/${KEELHOLD_COMPILATION}/${allocator}.a)
    add_custom_command(OUTPUT ${copy} DEPENDS ${${allocator}_archive}
                       COMMAND ${CMAKE_COMMAND} -E copy ${${allocator}_archive} ${copy})
    list(APPEND allocators ${copy})
  endforeach()
endforeach()
add_custom_target(image ALL DEPENDS ${allocators})

# keelhold_image_program(name [DRILL main] USES targets...): the program keelhold-<name> of this compilation's
# image, made of this folder's main.cpp; or of its drill image, made of the given file.
function(keelhold_image_program name)
  cmake_parse_arguments(PARSE_ARGV 1 program "" "DRILL" "USES")
  if(program_DRILL)
    set(suffix -drill)
    add_executable(keelhold-${name}${suffix} ${program_DRILL})
  else()
    add_executable(keelhold-${name} main.cpp)
  endif()
  set(target keelhold-${name}${suffix})
  target_link_libraries(${target} PRIVATE ${program_USES})
  target_compile_definitions(${target} PRIVATE KEELHOLD_CORES_PER_DOOR_THREAD=${cores_per_door_thread})
  set_target_properties(${target} PROPERTIES
    OUTPUT_NAME keelhold-${name} RUNTIME_OUTPUT_DIRECTORY ${KEELHOLD_IMAGES}${suffix}/${KEELHOLD_COMPILATION})
  keelhold_prelink(${target})
  add_dependencies(image ${target})
endfunction()
