#pragma once

// Reads what a client sent. It is strict: a misspelt or ambiguous field must not become a payment.

#include "client/core/replies.hpp"
#include "gateway/problems.hpp"

namespace keelhold {

// Fits one signed request, so it executes in order.
inline constexpr std::size_t most_transfers_in_batch = 1000;
inline constexpr std::size_t most_statement_lines = 1000;
inline constexpr std::size_t most_key_bytes = 255;

// Refuses what would otherwise be ignored: a query parameter that is not one of these, or is empty or
// repeated; a header that would change the request's meaning; and a body where none is read.
OrProblem<> check_understood(const HttpRequest& request, std::span<const std::string_view> parameters);

struct KeyedPayments {
  std::string key;
  std::vector<Payment> payments;
};

OrProblem<KeyedPayments> read_transfer(const HttpRequest& request);
OrProblem<KeyedPayments> read_batch(const HttpRequest& request);

struct StatementPage {
  std::size_t limit = 50;
  std::optional<std::string> cursor;
};

OrProblem<StatementPage> read_statement_page(const HttpRequest& request);

std::vector<std::string> split(std::string_view text, char separator);

}  // namespace keelhold
