keelhold_layer(warden USES keelhold_protocol)
add_subdirectory(shell)
