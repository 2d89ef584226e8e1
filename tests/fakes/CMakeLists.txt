keelhold_layer(fakes USES keelhold_protocol)
target_include_directories(keelhold_fakes PUBLIC ${CMAKE_SOURCE_DIR}/tests)
