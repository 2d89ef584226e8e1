keelhold_layer(replica USES keelhold_door keelhold_vault)
