# Pure: the attacks, and how they come between a replica or a vault and its links.
file(GLOB kinds CONFIGURE_DEPENDS kinds/*.cpp textbook/*.cpp)
keelhold_layer(attack USES keelhold_sync)
target_sources(keelhold_attack PRIVATE ${kinds})
target_include_directories(keelhold_attack PUBLIC ${CMAKE_SOURCE_DIR})

add_subdirectory(drill)
add_subdirectory(command)
