#pragma once

#include <random>

#include "bench/rows.hpp"

namespace keelhold::bench {

struct Load {
  double rate = 0;  // rows a second
  double seconds = 0;
  u64 batch = 1;  // transfers that a gateway sends at once
};

// The built-in uneven workload: exactly rate x seconds rows, with a burst in every second, a few hot gateways
// and accounts, reads, statements, declines and resends.
class Workload final : public RowSource {
 public:
  // The opening has at least one account and one gateway.
  Workload(const Opening& opening, const Load& load, u64 seed);

  std::string first_line() const override;
  const Opening& opening() const override { return opening_; }
  Expected<std::vector<Row>> next_chunk() override;

 private:
  u64 below(u64 bound) { return random_() % bound; }
  bool percent(u64 chance) { return below(100) < chance; }

  u64 next_time_us();
  AccountId own_account(GatewayId gateway);
  Row transfer(u64 at_us, GatewayId gateway);
  void add_arrival(std::vector<Row>& rows);

  Opening opening_;
  Load load_;
  std::mt19937_64 random_;
  u64 total_rows_;
  u64 rows_made_ = 0;
  u64 last_at_us_ = 0;
  std::optional<u64> burst_second_;
  double burst_start_ = 0;
  std::vector<GatewayId> hot_gateways_;
  std::vector<AccountId> hot_accounts_;
  std::vector<u64> transfers_;  // so far, by gateway
};

}  // namespace keelhold::bench
