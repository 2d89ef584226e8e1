# `cmake --install build --component client` installs the gateway library for find_package(Keelhold).
include(CMakePackageConfigHelpers)
block()
  set(component COMPONENT client EXCLUDE_FROM_ALL)
  set(layers base protocol os net client_core client)
  foreach(layer ${layers})
    set_target_properties(keelhold_${layer} PROPERTIES EXPORT_NAME ${layer})
  endforeach()
  list(TRANSFORM layers PREPEND keelhold_)
  target_compile_features(keelhold_base INTERFACE cxx_std_20)

  install(TARGETS ${layers} static_fmt EXPORT client
    ARCHIVE DESTINATION lib/keelhold ${component}
    INCLUDES DESTINATION include/keelhold)
  install(DIRECTORY src/base src/protocol src/os src/net src/client DESTINATION include/keelhold ${component}
    FILES_MATCHING PATTERN *.hpp)
  install(EXPORT client NAMESPACE Keelhold:: FILE KeelholdTargets.cmake DESTINATION lib/cmake/Keelhold ${component})
  write_basic_package_version_file(KeelholdConfigVersion.cmake COMPATIBILITY SameMajorVersion)
  install(FILES cmake/KeelholdConfig.cmake ${CMAKE_BINARY_DIR}/KeelholdConfigVersion.cmake
    DESTINATION lib/cmake/Keelhold ${component})
endblock()
