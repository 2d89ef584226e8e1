keelhold_layer(vault USES keelhold_history)
add_subdirectory(shell)
add_subdirectory(s3)
keelhold_image_program(vault USES keelhold_vault_shell)
