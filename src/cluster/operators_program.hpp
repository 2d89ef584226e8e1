#pragma once

// A program of the operators' own, such as one that makes machines or signs with an HSM. Unlike what spawn()
// starts, it gets the caller's whole environment and standard error, and is looked for in PATH.

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/time.hpp"

namespace keelhold {

struct ProgramCall {
  std::vector<std::string> arguments;  // from the program's name on
  Bytes input;
  // After this it is killed, with its process group. Without one it stays in the caller's group, so that it
  // can ask at the terminal.
  std::optional<Duration> timeout;
};

// Fails if there is no such program, or it may not be run.
Expected<> check_can_run(const std::string& program);

// Returns its standard output, if it exits with 0. It does not outlast the caller.
Expected<Bytes> run_operators_program(const ProgramCall& call);

// The last word, as hexadecimal digits.
template <std::size_t size>
bool parse_last_word(ByteView output, std::array<u8, size>& value) {
  constexpr std::string_view blank = " \t\r\n";
  std::string_view text(reinterpret_cast<const char*>(output.data()), output.size());
  text = text.substr(0, text.find_last_not_of(blank) + 1);
  return from_hex(text.substr(text.find_last_of(blank) + 1), value);
}

}  // namespace keelhold
