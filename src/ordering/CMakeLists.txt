keelhold_layer(ordering USES keelhold_protocol)
