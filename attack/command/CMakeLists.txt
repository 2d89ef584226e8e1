# The attacker's end: what `keelhold attack` is made of.
keelhold_layer(attack_command USES keelhold_drill)
