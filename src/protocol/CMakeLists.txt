keelhold_layer(protocol USES keelhold_base)
set_source_files_properties(release.cpp PROPERTIES COMPILE_DEFINITIONS
  "KEELHOLD_MAJOR=${PROJECT_VERSION_MAJOR};KEELHOLD_MINOR=${PROJECT_VERSION_MINOR};KEELHOLD_PATCH=${PROJECT_VERSION_PATCH}")
keelhold_inline_deeply(batch.cpp entry.cpp entry_format.cpp gateway_command.cpp)
