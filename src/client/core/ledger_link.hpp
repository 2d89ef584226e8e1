#pragma once

#include <functional>

#include "protocol/command_result.hpp"
#include "protocol/feed.hpp"
#include "protocol/gateway_command.hpp"

namespace keelhold {

// All that a BookPayer needs of the cluster, as one gateway. A link never gives up, hands over only what it
// has verified, and calls back on the logic's thread: never before the call has returned, and never after the
// payer is gone.
class LedgerLink {
 public:
  // `time` is that of the block's attested header.
  using OnResult = std::function<void(const GatewayResult& result, Time time)>;
  using OnPage = std::function<void(const EntryPage& page)>;

  virtual ~LedgerLink() = default;

  // A command that is sent now would not just wait behind others. Until then, calls gather into larger ones.
  virtual bool has_room() const = 0;
  // Signs one command, with a fresh nonce. It may execute more than once, and the result may be of any of
  // those executions.
  virtual void send(u64 admissions, const CommandBody& body, OnResult done) = 0;
  // The id after `start` must exist. The page has 1 to `count` entries, has passed check_page(), and its
  // header is attested.
  virtual void fetch(const BookAfter& start, u16 count, OnPage done) = 0;
};

}  // namespace keelhold
