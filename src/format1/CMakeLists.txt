keelhold_layer(format1 USES keelhold_protocol)
