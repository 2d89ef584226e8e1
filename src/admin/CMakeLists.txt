keelhold_layer(admin USES keelhold_audit)
