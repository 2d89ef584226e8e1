keelhold_layer(replica_shell USES keelhold_replica keelhold_io)
if(EXISTS ${CMAKE_SOURCE_DIR}/src/replica/replica.cpp)
  keelhold_image_program(replica USES keelhold_replica_shell)
endif()
