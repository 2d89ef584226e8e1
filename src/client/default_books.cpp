#include "client/default_books.hpp"

#include "base/hash.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

struct DefaultBook {
  MemberId member = 0;
  BookId book = 0;
};

struct StoredList {
  std::vector<DefaultBook> books;
  Digest checksum{};
};

}  // namespace

Expected<> store_default_books(const std::filesystem::path& cluster_directory, const DefaultBooks& books) {
  StoredList list;
  for (const auto& [member, book] : books) list.books.push_back({member, book});
  list.checksum = sha256({encode(list.books)});
  return store_file(cluster_directory / default_books_name, encode(list), Readers::owner);
}

Expected<std::optional<DefaultBooks>> load_default_books(const std::filesystem::path& cluster_directory) {
  const std::filesystem::path file = cluster_directory / default_books_name;
  if (!std::filesystem::exists(file)) return std::nullopt;
  const auto bytes = load_file(file, mib);
  KEELHOLD_TRY(bytes);
  const auto list = decode<StoredList>(*bytes);
  if (!list || list->checksum != sha256({encode(list->books)}))
    return failure("{} is damaged", file.string());
  DefaultBooks books;
  for (const auto& [member, book] : list->books) books.emplace(member, book);
  return books;
}

}  // namespace keelhold
