keelhold_layer(audit USES keelhold_client_core)
