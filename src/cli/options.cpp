#include "cli/options.hpp"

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

}  // namespace keelhold::cli
