#include "cli/arguments.hpp"

#include <charconv>
#include <cmath>

#include "cli/options.hpp"
#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

constexpr const char* text_or_empty = "[TEXT]";
constexpr std::array account_options{"account", "debit", "credit", "inbox"};

// CLI11 reads "[]" as a list of nothing.
bool is_empty(const std::string& word) {
  return word.empty() || (word.starts_with('[') && word.ends_with(']'));
}

// "nan" would pass any check of a range.
CLI::Validator finite_number() {
  const auto check = [](const std::string& text) -> std::string {
    double value = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    const bool is_number = error == std::errc() && end == text.data() + text.size() && std::isfinite(value);
    return is_number ? "" : text + " is not a decimal number";
  };
  return {check, ""};
}

CLI::Validator account_number() {
  const auto check = [](const std::string& text) -> std::string {
    const bool is_padded = parse_whole_number(text) && !parse_canonical_number(text);
    return is_padded ? text + " has a leading zero, which no account of this ledger has" : "";
  };
  return {check, ""};
}

void require_decimal_numbers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    if (option->get_type_name().starts_with("UINT")) option->transform(whole_number());
    if (option->get_type_name().starts_with("FLOAT")) option->transform(finite_number());
    // The last transform runs first.
    if (std::ranges::any_of(account_options, [&](const char* name) { return option->check_lname(name); }))
      option->transform(account_number());
  }
  for (CLI::App* nested : command.get_subcommands({})) require_decimal_numbers(*nested);
}

// Each value becomes a word of its own, since CLI11 takes the word after `--name=` for the value.
std::vector<std::string> separate_values(CLI::App& app, std::span<char* const> words) {
  std::vector<std::string> separate;
  CLI::App* command = &app;
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::string word = words[index];
    const std::string name = word.substr(0, word.find('='));
    const CLI::Option* option = word.starts_with("--") ? command->get_option_no_throw(name) : nullptr;
    if (option == nullptr) {
      if (word.empty()) throw CLI::ValidationError("an argument is empty");
      const auto nested = command->get_subcommands([&](CLI::App* one) { return one->get_name() == word; });
      if (!nested.empty()) command = nested.front();
      separate.push_back(word);
      continue;
    }
    separate.push_back(name);
    const bool has_value = name != word;
    if (option->get_items_expected_max() == 0) {
      if (has_value) throw CLI::ValidationError(name, "takes no value");
      continue;
    }
    if (!has_value) ++index;
    if (!has_value && (index == words.size() || std::string_view(words[index]).starts_with("--")))
      throw CLI::ValidationError(
          name, fmt::format("its value is missing. If that begins with --, write {}=VALUE", name));
    const std::string& value = separate.emplace_back(has_value ? word.substr(name.size() + 1) : words[index]);
    const bool is_no_value = option->get_allow_extra_args() ? is_empty(value) : value.empty();
    if (is_no_value && option->get_type_name() != text_or_empty)
      throw CLI::ValidationError(name, "its value is empty. Give one, or leave the option out");
  }
  return separate;
}

}  // namespace

void parse_arguments(CLI::App& app, std::span<char* const> words) {
  require_decimal_numbers(app);
  std::vector<std::string> separate = separate_values(app, words);
  std::ranges::reverse(separate);
  app.parse(separate);
}

CLI::Option* allow_empty(CLI::Option* option) {
  return option->type_name(text_or_empty);
}

}  // namespace keelhold::cli
