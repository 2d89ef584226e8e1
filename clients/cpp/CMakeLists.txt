# A project of its own, as a member's would be:
#
#   cmake --install build --component client --prefix /opt/keelhold
#   cmake -S clients/cpp -B /tmp/pay -DCMAKE_PREFIX_PATH=/opt/keelhold && cmake --build /tmp/pay
cmake_minimum_required(VERSION 3.25)
project(Pay LANGUAGES CXX)

find_package(Keelhold 0.3 REQUIRED)

add_executable(pay pay.cpp)
target_link_libraries(pay PRIVATE Keelhold::client)
