#include "cli/options.hpp"

#include <charconv>

#include "client/text_forms.hpp"

namespace keelhold::cli {

void add_directory(CLI::App& command, std::filesystem::path& directory) {
  command.add_option("--dir", directory, "The cluster's directory")->required();
}

CLI::Validator whole_number() {
  const auto check = [](std::string& text) -> std::string {
    const auto value = parse_whole_number(text);
    if (!value) return text + " is not a whole number of 64 bits";
    text = std::to_string(*value);
    return {};
  };
  return {check, ""};
}

Expected<SeatDirectory> parse_seat_directory(std::string_view flag, const std::string& text) {
  Seat seat = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), seat);
  if (error != std::errc() || *end != '=') return failure("{}: {} should look like 2=/mnt/seat2", flag, text);
  return SeatDirectory{seat, end + 1};
}

}  // namespace keelhold::cli
