keelhold_layer(host USES keelhold_protocol)
