keelhold_layer(storage USES keelhold_execution)
