# Only keelhold-store links this, since Debian's libcurl is a shared library that needs thirty others.
find_package(CURL 7.87 REQUIRED)
find_library(pugixml_archive libpugixml.a REQUIRED)
keelhold_layer(s3 USES keelhold_vault_shell CURL::libcurl ${pugixml_archive} nlohmann_json::nlohmann_json)
# Or libcurl would get some functions from our static copies, and the rest from the system's.
target_link_options(keelhold_s3 INTERFACE LINKER:--exclude-libs,libssl.a:libcrypto.a:libzstd.a)
