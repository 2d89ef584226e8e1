keelhold_layer(door USES keelhold_consensus)
