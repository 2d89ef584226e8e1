keelhold_layer(console USES keelhold_cluster keelhold_http nlohmann_json::nlohmann_json)

# The page is part of the program, so the console needs no file and fetches nothing.
foreach(file index.html console.css console.js icon.svg)
  string(MAKE_C_IDENTIFIER ${file} name)
  file(READ page/${file} ${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${file})
endforeach()
configure_file(page_files.cpp.in page_files.cpp @ONLY)
target_sources(keelhold_console PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page_files.cpp)
