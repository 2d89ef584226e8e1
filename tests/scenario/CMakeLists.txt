file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(scenarios ${sources})
target_link_libraries(scenarios PRIVATE keelhold_sim GTest::gmock_main)
add_test(NAME scenarios COMMAND scenarios)
