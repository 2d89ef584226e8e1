#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace keelhold::cli {

// Parses the words after the program's name, and throws what CLI::App::parse() does. It also refuses what
// CLI11 would take for something else: a value that is empty or missing, as from a script's unset variable, a
// value for a flag, and a number that is not decimal. These rules hold for every option of every command.
void parse_arguments(CLI::App& app, std::span<char* const> words);

// Exempts an option for which the empty text is a value like any other.
CLI::Option* allow_empty(CLI::Option* option);

}  // namespace keelhold::cli
