#pragma once

#include <random>

#include "bench/rows.hpp"

namespace keelhold::bench {

// What sets one kind of traffic apart from another.
struct Traffic {
  std::string_view name;
  // This share of each second's rows comes in this share of it.
  double burst_rows = 0.10;
  double burst_length = 0.05;
  std::size_t hot_accounts = 16;
  u64 hot_account_percent = 20;  // of credits
  u64 balance_percent = 6;       // of calls
  bool has_payrolls = false;     // which then make half of the rows
  u32 hot_gateways = 0;          // or else one in 500
  u64 hot_gateway_percent = 10;  // of calls
  bool is_wave = false;          // the rate climbs from nothing to twice the mean, and falls again
};

inline constexpr std::array<Traffic, 7> all_traffic{{
    {.name = "mixed"},
    {.name = "hot-account", .hot_accounts = 1, .hot_account_percent = 90},
    {.name = "reads", .balance_percent = 74},
    {.name = "payroll", .has_payrolls = true},
    {.name = "bursts", .burst_rows = 1, .burst_length = 0.2},
    {.name = "few-large", .hot_gateways = 12, .hot_gateway_percent = 55},
    {.name = "wave", .is_wave = true},
}};

// A stretch of a run at another rate.
struct Surge {
  double rate = 0;
  double from_second = 0;
  double seconds = 0;
};

struct Load {
  double rate = 0;  // rows a second
  double seconds = 0;
  u64 batch = 1;  // transfers that a gateway sends at once
  Traffic traffic = all_traffic.front();
  Surge surge;
  double payout_rate =
      0;  // further transfers a second, in the largest calls, from a few gateways of member 0

  double rows_until(double second) const;
  double second_of(double rows) const;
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
  u64 next_payout_us() const;
  void add_payout(std::vector<Row>& rows);
  void add_arrival(u64 at_us, std::vector<Row>& rows);

  Opening opening_;
  Load load_;
  std::mt19937_64 random_;
  u64 total_rows_;
  u64 rows_made_ = 0;
  u64 payroll_rows_made_ = 0;
  u64 payout_calls_made_ = 0;
  std::optional<u64> next_at_us_;  // of the next arrival, once drawn
  u64 last_at_us_ = 0;
  std::optional<u64> burst_second_;
  double burst_start_ = 0;
  std::vector<GatewayId> hot_gateways_;
  std::vector<AccountId> hot_accounts_;
  std::vector<u64> transfers_;  // so far, by gateway
};

}  // namespace keelhold::bench
