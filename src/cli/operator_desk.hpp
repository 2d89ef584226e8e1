#pragma once

#include "client/client_loop.hpp"
#include "client/core/courier.hpp"

namespace keelhold::cli {

// Sees operators' orders through. After a failure it is of no further use.
class OperatorDesk {
 public:
  // A call fails once nothing has arrived for `patience`.
  OperatorDesk(const Cluster& cluster, const SigningKey& clerk, Duration patience);

  Expected<u64> next_serial();
  // As attested. Anybody may ask.
  Expected<Roster> roster();
  // Every replacement that a lease has shown, even if no one list has them all.
  WardenList wardens();

  // The serial must be due or spent. Gives the order's verdict, even if an earlier copy got it, or
  // decided_earlier if the serial went to another order. A failure means that the outcome is unknown.
  Expected<OperationResult> execute(const OperatorRequest& request);

 private:
  struct Found {
    Position position = 0;
    JournalEntry entry;
  };

  Expected<Answer> submit(const OperatorRequest& request);
  Expected<Found> find_entry(u64 serial, const BlockHeader& header);
  Expected<> wait_for(const std::function<bool()>& is_done);

  const Cluster& cluster_;
  SigningKey key_;
  Duration patience_;
  ClientLoop client_;
  Courier courier_;
};

}  // namespace keelhold::cli
