keelhold_layer(audit USES keelhold_protocol)
