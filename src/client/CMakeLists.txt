add_subdirectory(core)

find_package(SQLite3 REQUIRED)
keelhold_layer(client USES keelhold_client_core keelhold_io SQLite::SQLite3)
