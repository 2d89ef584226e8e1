#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "base/error.hpp"

namespace keelhold::cli {

inline constexpr int exit_failed = 1;
inline constexpr int exit_misused = 2;
inline constexpr int exit_incomplete = 3;

// All that a command puts on standard output. A command fails if any of it could not be written.
struct Output {
  bool as_json = false;
  // With --json this is printed when the command ends, with "error" added if it failed. Amounts, accounts,
  // ids and positions are then turned into strings, by their keys: see output.cpp.
  nlohmann::ordered_json json = nlohmann::ordered_json::object();
  // Runs when the command's last word is written, unless some of its output was lost. If it fails, so does
  // the command.
  std::function<Expected<>()> on_delivered;
  int status_if_done = 0;

  // Prints a line for a person at once. With --json it prints nothing.
  template <class... Args>
  void say(fmt::format_string<Args...> format, Args&&... args) const {
    if (!as_json) print_line(fmt::format(format, std::forward<Args>(args)...));
  }

  // Prints the JSON, and on standard error the reason for a failure. Returns the exit status.
  int finish(int status, std::string reason = {});

  static void print_line(std::string_view line);
  // Fails if a line has been lost.
  static Expected<> check_written();
  // Call it first. If a standard descriptor is closed, the next file to be opened would get what is printed.
  static void occupy_closed_descriptors();
};

}  // namespace keelhold::cli
