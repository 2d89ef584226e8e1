keelhold_layer(history USES keelhold_ledger ${zstd_archive})
