# The drill images. Nothing in src/ links to this, or knows of it.
add_library(keelhold_drill STATIC back_door.cpp socket_wires.cpp system_calls.cpp)
target_link_libraries(keelhold_drill PUBLIC keelhold_attack keelhold_vault_shell)

keelhold_image_program(replica DRILL replica_main.cpp USES keelhold_drill keelhold_replica_shell)
keelhold_image_program(door DRILL door_main.cpp USES keelhold_drill keelhold_door_shell)
keelhold_image_program(vault DRILL vault_main.cpp USES keelhold_drill keelhold_vault_shell)
