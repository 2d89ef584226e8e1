keelhold_layer(protocol USES keelhold_base)
