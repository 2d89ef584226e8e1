#pragma once

#include "cli/operator_keys.hpp"
#include "client/client_loop.hpp"
#include "client/core/courier.hpp"

namespace keelhold::cli {

// Signs operators' orders and sees them through. After a failure it is of no further use.
class OperatorDesk {
 public:
  // A call fails once nothing has arrived for `patience`.
  OperatorDesk(const Cluster& cluster, OperatorKeys keys, Duration patience);

  Expected<u64> next_serial();

  // The serial must be due or spent. Gives the order's verdict, even if an earlier copy got it, or
  // decided_earlier if the serial went to another order. A failure means that the outcome is unknown.
  Expected<OperationResult> execute(const OperatorOrder& order);

 private:
  struct Found {
    Position position = 0;
    JournalEntry entry;
  };

  Expected<Answer> submit(const OperatorOrder& order);
  Expected<Found> find_entry(u64 serial, const BlockHeader& header);
  Expected<> wait_for(const std::function<bool()>& is_done);

  const Cluster& cluster_;
  OperatorKeys keys_;
  Duration patience_;
  ClientLoop client_;
  Courier courier_;
};

}  // namespace keelhold::cli
