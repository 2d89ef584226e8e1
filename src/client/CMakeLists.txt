add_subdirectory(core)

keelhold_layer(client USES keelhold_client_core keelhold_net)
