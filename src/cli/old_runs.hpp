#pragma once

#include "client/acting_gateway.hpp"
#include "gateway/old_key_file.hpp"
#include "gateway/transfer_name.hpp"

namespace keelhold::cli {

// What a book's outbox of format 1 means for `keelhold transfer`.
class OldRuns {
 public:
  // A missing outbox is no error, but a damaged or outdated one is.
  static Expected<OldRuns> open(const LocalGateways& local, BookId book, const Format1Book& old);

  // Equal transfers that have a verdict, and whose runs may have been killed before they told it.
  ReadReply<std::vector<JournalEntry>> untold(ActingGateway& acting, const MakeTransfer& transfer,
                                              Time deadline) const;
  // Fails unless it is certain that no HTTP gateway of format 1 took the key.
  Expected<> check_is_new(std::string_view key) const;
  // Whether it names a transfer that had no key, and that format 1 never reached. Nothing sends those.
  bool was_never_sent(const TransferName& name) const;

 private:
  OldRuns(BookId book, const Format1Book& old, Expected<OldKeyFile> outbox)
      : book_(book), old_(old), outbox_(std::move(outbox)) {}

  BookId book_;
  Format1Book old_;
  Expected<OldKeyFile> outbox_;  // an error says that it is missing
};

}  // namespace keelhold::cli
