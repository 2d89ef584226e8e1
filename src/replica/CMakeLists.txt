keelhold_layer(replica USES keelhold_vault)
