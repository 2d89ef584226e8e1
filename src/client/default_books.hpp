#pragma once

// In a trial of format 1, one gateway of each member served the requests that named none. Their keys are in
// its book, so that book must stay the member's default. The upgrade lists these in one file, which it writes
// even if the list is empty. So a gateway can tell a member that had no such book from a file that is lost.

#include <filesystem>
#include <map>

#include "base/error.hpp"
#include "protocol/clearing.hpp"
#include "protocol/command_result.hpp"

namespace keelhold {

inline constexpr const char* default_books_name = "default-books";

using DefaultBooks = std::map<MemberId, BookId>;

Expected<> store_default_books(const std::filesystem::path& cluster_directory, const DefaultBooks& books);
// Nothing if there is no such file.
Expected<std::optional<DefaultBooks>> load_default_books(const std::filesystem::path& cluster_directory);

// The book of a key that comes with none.
struct DefaultBook {
  BookId id = 0;
  // A note of format 1 may name another, and be lost or on another machine.
  bool is_in_doubt = false;
};

// As the machine with that directory knows it. `own` is the book of `gateway`.
Expected<DefaultBook> find_default_book(const std::filesystem::path& cluster_directory, GatewayId gateway,
                                        const MemberReading& member, const BookReading& own);

}  // namespace keelhold
