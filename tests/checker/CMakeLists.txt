# Shares no code with src/, so that a mistake there cannot be repeated here.
add_library(keelhold_checker STATIC formats.cpp journal_reader.cpp model.cpp model_orders.cpp row_sorter.cpp check.cpp)
target_link_libraries(keelhold_checker PUBLIC static_fmt Threads::Threads)
add_executable(keelhold-check main.cpp)
target_link_libraries(keelhold-check PRIVATE keelhold_checker)
