keelhold_layer(vault USES keelhold_ledger)
