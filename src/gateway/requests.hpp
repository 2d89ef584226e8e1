#pragma once

// Reads a request's query and headers.

#include "gateway/problems.hpp"
#include "protocol/feed.hpp"

namespace keelhold {

// Refuses what would otherwise be ignored: a query parameter that is not one of these, or is empty or
// repeated; a header that would change the request's meaning; and a body where none is read.
OrProblem<> check_understood(const HttpRequest& request, std::span<const std::string_view> parameters);

// The book in the Keelhold-Gateway header, if there is one.
OrProblem<std::optional<BookId>> read_book(const HttpRequest& request);

struct StatementPage {
  std::size_t limit = 50;
  std::optional<std::string> cursor;
};

OrProblem<StatementPage> read_statement_page(const HttpRequest& request);

struct EventsQuery {
  FeedCursor after;
  std::size_t limit = 100;
  Duration wait{};
};

OrProblem<EventsQuery> read_events_query(const HttpRequest& request);

}  // namespace keelhold
