keelhold_layer(storage USES keelhold_execution ${zstd_archive})
