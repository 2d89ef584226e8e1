#include "os/config_file.hpp"

#include <fmt/ranges.h>
// toml++ 3.3 asserts on some malformed files, such as "[!", just before it would report them properly.
#define TOML_ASSERT(condition) static_cast<void>(0)
#include <toml++/toml.h>

#include <boost/algorithm/string/replace.hpp>
#include <deque>
#include <set>

#include "os/cluster_files.hpp"
#include "os/units.hpp"

namespace keelhold {
namespace {

// toml++ 3.3 has undefined behaviour on some letters beyond ASCII, except in comments and strings of one
// line. If this stand-in parses, the text has none elsewhere.
std::string in_ascii(std::string text) {
  const auto is_beyond = [](char byte) { return static_cast<u8>(byte) > 127; };
  if (std::ranges::none_of(text, is_beyond)) return text;
  std::ranges::replace_if(text, is_beyond, '?');
  boost::replace_all(text, R"(""")", "?");
  return text;
}

}  // namespace

struct ConfigTable::Table {
  const toml::table& values;
  std::set<std::string, std::less<>> read;

  const toml::node* find(std::string_view key) {
    read.emplace(key);
    return values.get(key);
  }
};

struct ConfigTable::Document {
  std::filesystem::path file;
  toml::table root;
  std::deque<Table> tables;
  std::optional<std::string> problem;
  bool is_behind_link = false;
};

Expected<ConfigTable> ConfigTable::load(const std::filesystem::path& file) {
  const auto text = load_text(file, 1 * mib);
  KEELHOLD_TRY(text);
  auto document = std::make_shared<Document>();
  document->file = std::filesystem::absolute(file);
  try {
    static_cast<void>(toml::parse(in_ascii(*text)));
    document->root = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return failure("{}, line {}: {}", file.string(), error.source().begin.line, error.description());
  }
  return ConfigTable(document, document->tables.emplace_back(Table{document->root, {}}));
}

Expected<ConfigTable> ConfigTable::load_current(const std::filesystem::path& file) {
  auto table = load(file);
  if (!table || table->format() == stored_format) return table;
  if (table->format() > stored_format)
    return failure("{} is of format {}: install the release that wrote it", file.string(), table->format());
  return failure("{} is from an earlier release: stop the cluster, and run `keelhold upgrade`",
                 file.string());
}

void ConfigTable::reject(std::string_view key, std::string_view why) {
  if (document_->problem) return;
  const toml::node* node = table_->values.get(key);
  document_->problem = node != nullptr ? fmt::format("line {}: {}: {}", node->source().begin.line, key, why)
                                       : fmt::format("line {}: {} is missing: it {}",
                                                     table_->values.source().begin.line, key, why);
}

template <class Value>
Value ConfigTable::accept(std::string_view key, Expected<Value> parsed) {
  if (!parsed) reject(key, parsed.error().message);
  return parsed.value_or(Value{});
}

bool ConfigTable::has(std::string_view key) const {
  return table_->find(key) != nullptr;
}

std::string ConfigTable::text(std::string_view key) {
  const toml::node* node = table_->find(key);
  std::string value = node != nullptr ? node->value_or(std::string()) : std::string();
  if (node == nullptr || !node->is_string()) reject(key, "must be text in quotes");
  // An empty path would mean the file's own directory.
  if (value.empty()) reject(key, "must not be empty");
  return value;
}

bool ConfigTable::flag(std::string_view key, bool otherwise) {
  const toml::node* node = table_->find(key);
  if (node != nullptr && !node->is_boolean()) reject(key, "must be true or false");
  return node != nullptr ? node->value_or(otherwise) : otherwise;
}

u64 ConfigTable::bounded_number(std::string_view key, u64 most, std::optional<u64> otherwise) {
  const toml::node* node = table_->find(key);
  if (node == nullptr && otherwise) return *otherwise;
  const std::int64_t value = node != nullptr && node->is_integer() ? node->as_integer()->get() : -1;
  if (value >= 0 && static_cast<u64>(value) <= most) return value;
  reject(key, fmt::format("must be a whole number from 0 to {}", most));
  return 0;
}

Duration ConfigTable::duration(std::string_view key, Duration otherwise) {
  return table_->find(key) != nullptr ? accept(key, parse_duration(text(key))) : otherwise;
}

u64 ConfigTable::size(std::string_view key, u64 otherwise) {
  const toml::node* node = table_->find(key);
  if (node == nullptr) return otherwise;
  return node->is_integer() ? number<u64>(key) : accept(key, parse_size(text(key)));
}

Address ConfigTable::address(std::string_view key, ParseAddress parse) {
  return accept(key, parse(text(key)));
}

std::vector<Address> ConfigTable::addresses(std::string_view key, ParseAddress parse) {
  const toml::node* node = table_->find(key);
  std::vector<Address> all;
  if (node == nullptr || !node->is_array()) {
    reject(key, "must be a list of addresses");
    return all;
  }
  for (const toml::node& one : *node->as_array()) {
    all.push_back(accept(key, parse(one.value_or(std::string()))));
  }
  return all;
}

PublicKey ConfigTable::public_key(std::string_view key) {
  PublicKey value{};
  if (!from_hex(text(key), value)) reject(key, "must be 64 hexadecimal digits");
  return value;
}

std::vector<PublicKey> ConfigTable::public_keys(std::string_view key) {
  const toml::node* node = table_->find(key);
  std::vector<PublicKey> all;
  bool good = node != nullptr && node->is_array();
  for (std::size_t index = 0; good && index < node->as_array()->size(); ++index) {
    good = from_hex((*node->as_array())[index].value_or(std::string()), all.emplace_back());
  }
  if (!good) reject(key, "must be a list of public keys, each of 64 hexadecimal digits in quotes");
  return all;
}

std::filesystem::path ConfigTable::path(std::string_view key) {
  std::filesystem::path named = document_->file.parent_path() / text(key);
  if (document_->is_behind_link) named = named.lexically_normal();
  // A path that cannot be looked at fails where it is used, and leaves the other settings readable.
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(named, error);
  return error ? named.lexically_normal() : resolved;
}

std::filesystem::path ConfigTable::anchor_path(std::string_view key) {
  const std::filesystem::path named = document_->file.parent_path() / text(key);
  std::error_code unseen;
  document_->is_behind_link = !exists(named, unseen) && exists(named.lexically_normal(), unseen);
  return path(key);
}

std::filesystem::path ConfigTable::directory() const {
  const std::filesystem::path named = document_->file.parent_path();
  return document_->is_behind_link ? named : weakly_canonical(named);
}

std::vector<ConfigTable> ConfigTable::tables(std::string_view key) {
  const toml::node* node = table_->find(key);
  std::vector<ConfigTable> all;
  if (node == nullptr || !node->is_array_of_tables()) {
    reject(key, fmt::format("must be written as [[{}]]", key));
    return all;
  }
  for (const toml::node& one : *node->as_array()) {
    all.push_back({document_, document_->tables.emplace_back(Table{*one.as_table(), {}})});
  }
  return all;
}

Expected<> ConfigTable::finish() {
  const std::string file = document_->file.string();
  for (const Table& table : document_->tables) {
    for (const auto& [key, node] : table.values) {
      if (table.read.contains(key.str())) continue;
      return failure("{}, line {}: there is no setting named {}; here there are {}", file,
                     node.source().begin.line, key.str(), fmt::join(table.read, ", "));
    }
  }
  if (document_->problem) return failure("{}, {}", file, *document_->problem);
  return {};
}

}  // namespace keelhold
