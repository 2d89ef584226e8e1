#pragma once

#include <functional>

#include "protocol/command_result.hpp"
#include "protocol/feed.hpp"
#include "protocol/gateway_command.hpp"
#include "protocol/numbering.hpp"

namespace keelhold {

// A page of the journal that has not come in this time may be lost, or in vaults that are down. Nothing is
// safe because of this timeout: it only chooses between ways that are safe.
inline constexpr Duration history_timeout = 3s;

// All that a BookPayer needs of the cluster, as one gateway. A link never gives up on what is wanted, hands
// over only what it has verified, and calls back on the logic's thread: never before the call has returned,
// and never after the payer is gone.
class LedgerLink {
 public:
  using OnResult = std::function<void(const GatewayResult& result, const BlockHeader& attested)>;
  using OnPage = std::function<void(const EntryPage& page)>;
  using GivesUp = std::function<bool()>;

  virtual ~LedgerLink() = default;

  // A page gives its entries' indexes in the journal. This makes positions of them.
  virtual const Numbering& positions() const = 0;
  // A command that is sent now would not just wait behind others. Until then, calls gather into larger ones.
  virtual bool has_room() const = 0;
  // Signs one command, with a fresh nonce. It may execute more than once, and the result may be of any of
  // those executions. Before sending it again the link may call `gives_up`, and drops it if that says so.
  virtual void send(u64 admissions, const CommandBody& body, OnResult done, GivesUp gives_up) = 0;
  // The `count` ids after `start` must exist. The page has 1 to `count` entries, has passed check_page(), and
  // its header is attested.
  virtual void fetch(const BookAfter& start, u16 count, OnPage done) = 0;
  // The same, but the link may call `gives_up` while the page does not come, and drops it if that says so.
  virtual void fetch_while_wanted(const BookAfter& start, u16 count, OnPage done, GivesUp gives_up) = 0;
  // The same, for a page without which the book cannot pay. It waits behind no statement or retry.
  virtual void fetch_urgently(const BookAfter& start, u16 count, OnPage done) {
    fetch(start, count, std::move(done));
  }
};

}  // namespace keelhold
