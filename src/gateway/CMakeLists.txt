keelhold_layer(gateway USES keelhold_client keelhold_http ${sqlite_archive})
