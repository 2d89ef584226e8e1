find_library(pugixml_archive libpugixml.a REQUIRED)
keelhold_layer(index USES keelhold_gateway ${sqlite_archive} ${zstd_archive} ${pugixml_archive})
