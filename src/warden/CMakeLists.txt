keelhold_layer(warden USES keelhold_protocol)
