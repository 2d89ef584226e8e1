keelhold_layer(sync USES keelhold_storage)
