keelhold_layer(http NO_PRECOMPILED USES keelhold_net nlohmann_json::nlohmann_json)
# The handlers are in server.cpp.
target_compile_definitions(keelhold_http PRIVATE BOOST_ENABLE_ASSERT_HANDLER)
