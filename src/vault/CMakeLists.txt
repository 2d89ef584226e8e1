keelhold_layer(vault USES keelhold_protocol)
