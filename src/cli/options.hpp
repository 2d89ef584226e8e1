#pragma once

// Kinds of option that several commands take.

#include "base/ids.hpp"
#include "cli/command.hpp"

namespace keelhold::cli {

// --dir, which is required.
void add_directory(CLI::App& command, std::filesystem::path& directory);

// CLI11 would read "-1" as the largest number, and "010" as eight.
CLI::Validator whole_number();

template <class Number>
CLI::Option* add_number(CLI::App& command, const char* name, Number& number, const char* description) {
  return command.add_option(name, number, description)->transform(whole_number());
}

struct SeatDirectory {
  Seat seat = 0;
  std::filesystem::path path;
};

// A value such as 2=/mnt/seat2. An error names the flag.
Expected<SeatDirectory> parse_seat_directory(std::string_view flag, const std::string& text);

}  // namespace keelhold::cli
