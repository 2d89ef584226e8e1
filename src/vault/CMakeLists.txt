keelhold_layer(vault USES keelhold_ledger)
keelhold_image_program(vault USES keelhold_vault keelhold_io)
