# All from Debian 12: see scripts/packages.txt. Whatever is not the C or C++ runtime is linked statically, so
# that the programs run on a bare system, and an image's digest covers its cryptography.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Boost 1.81 REQUIRED)
find_package(nlohmann_json REQUIRED)

set(OPENSSL_USE_STATIC_LIBS ON)
find_package(OpenSSL 3 REQUIRED)
find_library(sodium_archive libsodium.a REQUIRED)
find_library(seccomp_archive libseccomp.a REQUIRED)
find_library(sqlite_archive libsqlite3.a REQUIRED)
find_library(zstd_archive libzstd.a REQUIRED)

add_library(static_fmt STATIC cmake/static_fmt.cpp)
