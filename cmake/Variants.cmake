# A successor never runs its predecessor's variant, so that an exploit made for one layout of code and memory
# does not carry over. A build tree makes one variant: its preset names it, and chooses its compiler.
set(KEELHOLD_VARIANT clang-glibc CACHE STRING "The variant that this tree builds")
set(KEELHOLD_IMAGES ${CMAKE_BINARY_DIR}/images CACHE PATH "Holds a folder for each variant")

set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_options(-fstack-protector-strong -fstack-clash-protection)
add_link_options(-pie LINKER:-z,relro,-z,now,-z,noexecstack)

if(KEELHOLD_VARIANT STREQUAL "clang-glibc")
  set(variant_cores_per_door_thread 10)
  add_compile_definitions(_GLIBCXX_ASSERTIONS)
elseif(KEELHOLD_VARIANT STREQUAL "gcc-jemalloc")
  set(variant_cores_per_door_thread 8)
  find_library(variant_allocator libjemalloc_pic.a REQUIRED)
  add_compile_definitions(_FORTIFY_SOURCE=3)
  add_compile_options(-fcf-protection=full -ffunction-sections)
  # GCC would copy into small buffers with `rep movs`, which takes longer to start than a hash does to finish.
  add_compile_options(-mstringop-strategy=libcall)
  add_link_options(LINKER:--sort-section=name)
elseif(KEELHOLD_VARIANT STREQUAL "clang-tcmalloc")
  set(variant_cores_per_door_thread 9)
  find_library(variant_allocator libtcmalloc_minimal.a REQUIRED)
  set(guarded_control_flow -flto=thin -fvisibility=hidden -fsanitize=cfi-vcall,safe-stack)
  add_compile_definitions(_FORTIFY_SOURCE=2)
  add_compile_options(${guarded_control_flow} -ftrivial-auto-var-init=zero -ffunction-sections)
  # A fixed seed, so that the same source gives the same digest.
  add_link_options(${guarded_control_flow} LINKER:--shuffle-sections=.text*=7919)
else()
  message(FATAL_ERROR "There is no variant ${KEELHOLD_VARIANT}")
endif()

add_custom_target(image)

# keelhold_image_program(name [DRILL main] USES targets...): the program keelhold-<name> of this variant's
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
  if(variant_allocator)
    target_link_libraries(${target} PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,${variant_allocator}>")
  endif()
  target_compile_definitions(${target} PRIVATE KEELHOLD_CORES_PER_DOOR_THREAD=${variant_cores_per_door_thread})
  set_target_properties(${target} PROPERTIES
    OUTPUT_NAME keelhold-${name} RUNTIME_OUTPUT_DIRECTORY ${KEELHOLD_IMAGES}${suffix}/${KEELHOLD_VARIANT})
  add_dependencies(image ${target})
endfunction()
