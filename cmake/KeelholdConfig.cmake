# Defines Keelhold::client. It is static, and needs Debian 12's libboost1.81-dev, libexpected-dev, libfmt-dev,
# libsodium-dev, libsqlite3-dev and libssl-dev.
include(CMakeFindDependencyMacro)
find_dependency(Threads)
find_dependency(Boost 1.81)
find_dependency(OpenSSL 3)
include(${CMAKE_CURRENT_LIST_DIR}/KeelholdTargets.cmake)
