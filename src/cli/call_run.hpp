#pragma once

// Makes one call from the command line, at most once, and tells its verdict.

#include "cli/gateway_options.hpp"

namespace keelhold::cli {

struct CallOptions : GatewayOptions {
  std::optional<std::string> id;  // as it was told, or a UUIDv7
  std::optional<BookId> book;     // of that id, or of the key that is drawn
  Parties parties;                // for a payment's envelope
};

// Without --gateway it acts for the institution of `account`. A return need not be complete.
Expected<> make_call(const CallOptions& options, AccountId account, CallOperation operation, Output& output);

}  // namespace keelhold::cli
