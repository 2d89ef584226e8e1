keelhold_layer(api USES keelhold_client keelhold_http)
