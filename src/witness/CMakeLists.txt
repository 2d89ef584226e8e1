keelhold_layer(witness USES keelhold_protocol)
add_subdirectory(shell)
