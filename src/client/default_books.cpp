#include "client/default_books.hpp"

#include "base/hash.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

struct StoredBook {
  MemberId member = 0;
  BookId book = 0;
};

struct StoredList {
  std::vector<StoredBook> books;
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

Expected<DefaultBook> find_default_book(const std::filesystem::path& cluster_directory, GatewayId gateway,
                                        const MemberReading& member, const BookReading& own) {
  const auto listed = load_default_books(cluster_directory);
  KEELHOLD_TRY(listed);
  const DefaultBooks defaults = listed->value_or(DefaultBooks());
  const bool is_noted = defaults.contains(member.member);
  const BookId book = is_noted ? defaults.at(member.member) : member.first_book.value();
  const bool lacks_list = !*listed && own.format1_ended != Time{};
  const bool may_have_lost_note = !is_noted && book != gateway && own.format1.last_payment != 0;
  return DefaultBook{book, lacks_list || may_have_lost_note};
}

}  // namespace keelhold
