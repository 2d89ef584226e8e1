keelhold_layer(bench USES keelhold_client)
target_include_directories(keelhold_bench PUBLIC ${CMAKE_SOURCE_DIR})
