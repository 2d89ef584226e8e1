keelhold_layer(history USES keelhold_storage)
