keelhold_layer(vault USES keelhold_history)
add_subdirectory(shell)
keelhold_image_program(vault USES keelhold_vault_shell)
