keelhold_layer(fakes USES keelhold_protocol keelhold_witness)
target_include_directories(keelhold_fakes PUBLIC ${CMAKE_SOURCE_DIR}/tests)
