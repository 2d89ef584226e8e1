#pragma once

// How the commands show an entry of format 3.

#include <nlohmann/json.hpp>

#include "client/core/payments.hpp"
#include "gateway/json.hpp"
#include "protocol/feed.hpp"

namespace keelhold::cli {

// The object that `add` fills, by a function of gateway/entry_json.hpp.
nlohmann::ordered_json as_in_http(const std::function<void(JsonObject&)>& add);

// One line. It begins with "Settled" only if money moved from one account to another.
std::string in_words(const Entry& entry);
// With what its notes add.
std::string in_words(const PageEntry& event, const EntryNotes& notes);
// With its cursor and time too.
std::string in_words(MemberId member, const PageEntry& event, const EntryNotes& notes);
std::string in_words(const WindowTotals& totals);

}  // namespace keelhold::cli
