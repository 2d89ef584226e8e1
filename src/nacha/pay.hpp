#pragma once

#include <span>

#include "base/files.hpp"
#include "nacha/report.hpp"
#include "nacha/session.hpp"

namespace keelhold::nacha {

struct PayOptions {
  std::optional<AccountId> debit;  // credits need it. Without it, returns are from the inbox
  std::optional<BookId> book;      // by default the member's first, so that every gateway finds the same keys
  bool takes_rest = false;         // the caller hands rest_file() on, so the file may have such entries
  bool is_dry_run = false;
  bool may_read = true;  // the caller may learn the member's balance, debt and limits
  // All files that runs before the last recovery gave, if the caller has said: see earlier_runs.hpp.
  std::optional<std::span<const File>> earlier;
  // Of the gateway's key when the request came. One that has waited through a revocation may be a thief's.
  std::optional<u64> admissions;
  std::function<void(std::size_t done, std::size_t entries)> on_progress = [](std::size_t, std::size_t) {};
};

// Pays what no other run has paid of the file: see parts.hpp. `key_files` outlives the session's gateway,
// which must not have opened the book.
Outcome<Report> pay(Session& session, Files& key_files, const File& file, const PayOptions& options);

}  // namespace keelhold::nacha
