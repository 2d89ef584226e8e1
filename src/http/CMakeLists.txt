keelhold_layer(http USES keelhold_io nlohmann_json::nlohmann_json)
