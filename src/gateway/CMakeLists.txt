keelhold_layer(gateway USES keelhold_client keelhold_http keelhold_nacha ${sqlite_archive})
