# Shares no code with src/, so that a mistake there cannot be repeated here.
add_executable(keelhold-check main.cpp formats.cpp model.cpp row_sorter.cpp check.cpp)
target_link_libraries(keelhold-check PRIVATE static_fmt)
