#pragma once

#include <filesystem>
#include <limits>

#include "os/cluster_files.hpp"

namespace keelhold {

// Of all that a machine stores. Its TOML files name it, and those of format 1 name none. So the programs of
// that release find a setting that they do not know, and exit.
inline constexpr u32 stored_format = 3;

// One table of a TOML file. Reading never fails on the spot: the first problem is kept for finish(), which
// also refuses keys that nobody read, since those are misspelt. A key without a default must be there.
class ConfigTable {
 public:
  static Expected<ConfigTable> load(const std::filesystem::path& file);

  // For a file that belongs to a cluster's directory. Fails unless it is of stored_format.
  static Expected<ConfigTable> load_current(const std::filesystem::path& file);

  u32 format() { return number<u32>("format", 1); }
  bool has(std::string_view key) const;

  std::string text(std::string_view key);
  bool flag(std::string_view key, bool otherwise);
  Duration duration(std::string_view key, Duration otherwise);
  u64 size(std::string_view key, u64 otherwise);
  using ParseAddress = Expected<Address> (*)(std::string_view);
  Address address(std::string_view key, ParseAddress parse = parse_address);
  std::vector<Address> addresses(std::string_view key, ParseAddress parse = parse_address);
  PublicKey public_key(std::string_view key);
  std::vector<PublicKey> public_keys(std::string_view key);
  // Relative to the file's own directory.
  std::filesystem::path path(std::string_view key);
  // The same, for a file that must exist. Where it is found decides, for it and all later paths, whether `..`
  // leads out of a link's target, or out of the link, as it must once a directory is moved behind one.
  std::filesystem::path anchor_path(std::string_view key);
  // The file's own, in a form from which `..` can be followed by name.
  std::filesystem::path directory() const;
  std::vector<ConfigTable> tables(std::string_view key);

  template <class Number>
  Number number(std::string_view key, std::optional<Number> otherwise = {}) {
    return static_cast<Number>(bounded_number(key, std::numeric_limits<Number>::max(), otherwise));
  }

  void reject(std::string_view key, std::string_view why);
  Expected<> finish();

 private:
  struct Document;
  struct Table;

  ConfigTable(std::shared_ptr<Document> document, Table& table)
      : document_(std::move(document)), table_(&table) {}

  u64 bounded_number(std::string_view key, u64 most, std::optional<u64> otherwise);
  template <class Value>
  Value accept(std::string_view key, Expected<Value> parsed);

  std::shared_ptr<Document> document_;
  Table* table_;
};

}  // namespace keelhold
