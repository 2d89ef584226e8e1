#pragma once

#include "fakes/random.hpp"
#include "ledger/test_ledger.hpp"

namespace keelhold::fakes {

// Sends every kind of command, good and bad, and sends old commands and keys again. It never lies about
// `read_to`, so no key may get two verdicts.
class RandomCommands {
 public:
  RandomCommands(TestLedger& test, u64 seed)
      : test_(test), random_(seed), later_(~seed), root_(seed + 1'000'000) {}

  void step();

  // Something that honest members and careful operators seldom do: lowers a quota below its use, sets the
  // time back and forth, or signs false claims.
  void unruly_step();

  bool recovers = true;

 private:
  void send_calls();
  void begin_block();
  void delegate();
  Call call(GatewayId gateway);
  CallOperation operation(MemberId member, bool is_atomic);
  MakeTransfer transfer(MemberId member);
  ReturnPayment payment_back(MemberId member);
  LedgerRead read();
  NumberedAction numbered_action();
  StopAction stop_action();
  // Whether to send something that only version 3 has. Before that version it seldom is.
  bool draws_later(u64 percent);
  CallOperation later_operation(MemberId member);
  NumberedAction later_action();
  ListingRow listing_of(MemberId member) const;

  // Each of these mostly exists.
  AccountId account();
  AccountId account_of(MemberId member);
  GatewayId gateway();
  MemberId member();
  Position hold();
  WindowNumber window();
  Amount amount();

  TestLedger& test_;
  Random random_;
  Random later_;
  Random root_;
  std::vector<Call> calls_;
  std::vector<GatewayCommand> commands_;
};

}  // namespace keelhold::fakes
