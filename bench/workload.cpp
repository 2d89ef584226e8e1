#include "bench/workload.hpp"

#include <cmath>

#include "protocol/call.hpp"

namespace keelhold::bench {
namespace {

constexpr u32 gateways_per_hot_one = 500;
constexpr u64 payout_gateways = 4;
constexpr u64 payroll_transfers = 5000;
constexpr u64 statement_percent = 1;
constexpr u64 resend_percent = 1;
constexpr u64 longest_statement = 20;

}  // namespace

double Load::rows_until(double second) const {
  return rate * second + (surge.rate - rate) * std::clamp(second - surge.from_second, 0.0, surge.seconds);
}

double Load::second_of(double rows) const {
  if (surge.seconds == 0) return rows / rate;
  const double in_surge = std::clamp(rows - rate * surge.from_second, 0.0, surge.rate * surge.seconds);
  return (rows - in_surge) / rate + in_surge / surge.rate;
}

Workload::Workload(const Opening& opening, const Load& load, u64 seed)
    : opening_(opening),
      load_(load),
      random_(seed),
      total_rows_(static_cast<u64>(std::llround(load.rows_until(load.seconds)))),
      hot_gateways_(load.traffic.hot_gateways > 0 ? load.traffic.hot_gateways
                                                  : opening.gateways / gateways_per_hot_one + 1),
      hot_accounts_(load.traffic.hot_accounts),
      transfers_(opening.gateways) {
  for (GatewayId& gateway : hot_gateways_) gateway = static_cast<GatewayId>(below(opening.gateways));
  for (AccountId& account : hot_accounts_) account = below(opening.accounts);
}

std::string Workload::first_line() const {
  return fmt::format("# keelhold-trace v1 accounts={} gateways={} institutions={} opening_balance={}",
                     opening_.accounts, opening_.gateways, opening_.institutions, opening_.balance);
}

// Spaces rows evenly but for a random shift, then squeezes one stretch of each second into the burst.
u64 Workload::next_time_us() {
  std::uniform_real_distribution<double> unit;
  const double burst_rows = load_.traffic.burst_rows;
  const double burst_length = load_.traffic.burst_length;
  // A payroll file leaves no hole in the stream of other calls.
  const u64 paced_rows = load_.traffic.has_payrolls ? 2 * (rows_made_ - payroll_rows_made_) : rows_made_;
  double even = load_.second_of(static_cast<double>(paced_rows) + unit(random_));
  if (load_.traffic.is_wave) {
    const double done = std::min(even / load_.seconds, 1.0);
    even = load_.seconds * (done < 0.5 ? std::sqrt(done / 2) : 1 - std::sqrt((1 - done) / 2));
  }
  const auto second = static_cast<u64>(even);
  if (burst_second_ != second) burst_start_ = unit(random_) * (1 - burst_rows);
  burst_second_ = second;
  const double share = even - static_cast<double>(second);
  const double in_burst = std::clamp(share - burst_start_, 0.0, burst_rows);
  const double calm_pace = burst_rows < 1 ? (1 - burst_length) / (1 - burst_rows) : 0;
  const double time =
      static_cast<double>(second) + in_burst * burst_length / burst_rows + (share - in_burst) * calm_pace;
  return last_at_us_ = std::max(last_at_us_, static_cast<u64>(time * 1e6));
}

AccountId Workload::own_account(GatewayId gateway) {
  const InstitutionId institution = gateway % opening_.institutions;
  if (institution >= opening_.accounts) return institution;
  const u64 owned = (opening_.accounts - institution - 1) / opening_.institutions + 1;
  return institution + below(owned) * opening_.institutions;
}

Row Workload::transfer(u64 at_us, GatewayId gateway) {
  Row row{at_us, gateway, Op::transfer, own_account(gateway)};
  row.b = percent(load_.traffic.hot_account_percent) ? hot_accounts_[below(hot_accounts_.size())]
                                                     : below(opening_.accounts);
  row.amount = 1 + below(opening_.balance / 100 + 1);
  // About three in a hundred are meant to be declined.
  const u64 flaw = below(200);
  if (flaw < 4) row.amount = opening_.accounts * opening_.balance + 1;
  if (flaw == 4) row.a = below(opening_.accounts);
  if (flaw == 5) row.amount = 0;
  return row;
}

u64 Workload::next_payout_us() const {
  if (load_.payout_rate == 0) return ~u64{0};
  return static_cast<u64>(1e6 * static_cast<double>(payout_calls_made_ * limits::operations_per_call) /
                          load_.payout_rate);
}

// Small amounts, to accounts all over the ledger.
void Workload::add_payout(std::vector<Row>& rows) {
  const u64 at_us = next_payout_us();
  const u64 senders = std::min<u64>(payout_gateways, (opening_.gateways - 1) / opening_.institutions + 1);
  const auto gateway = static_cast<GatewayId>(payout_calls_made_++ % senders * opening_.institutions);
  const AccountId debit = own_account(gateway);
  for (std::size_t made = 0; made < limits::operations_per_call; ++made)
    rows.push_back({at_us, gateway, Op::transfer, debit, below(opening_.accounts),
                    1 + below(opening_.balance / 10'000 + 1)});
  transfers_[gateway] += limits::operations_per_call;
}

void Workload::add_arrival(u64 at_us, std::vector<Row>& rows) {
  const GatewayId gateway = percent(load_.traffic.hot_gateway_percent)
                                ? hot_gateways_[below(hot_gateways_.size())]
                                : static_cast<GatewayId>(below(opening_.gateways));
  const u64 kind = below(100);
  const u64 balance_percent = load_.traffic.balance_percent;
  u64 count = 1;
  if (kind < balance_percent) {
    rows.push_back({at_us, gateway, Op::balance, own_account(gateway)});
  } else if (kind < balance_percent + statement_percent) {
    const AccountId hot = hot_accounts_[below(hot_accounts_.size())];
    const bool owns_hot = hot % opening_.institutions == gateway % opening_.institutions;
    rows.push_back(
        {at_us, gateway, Op::statement, owns_hot ? hot : own_account(gateway), 1 + below(longest_statement)});
  } else if (kind < balance_percent + statement_percent + resend_percent && transfers_[gateway] > 0) {
    rows.push_back({at_us, gateway, Op::resend, percent(50) ? 1 : 1 + below(transfers_[gateway])});
  } else {
    const bool is_payroll =
        load_.traffic.has_payrolls && rows_made_ >= 2 * payroll_rows_made_ + payroll_transfers / 2;
    count = std::min(is_payroll ? payroll_transfers : load_.batch, total_rows_ - rows_made_);
    for (u64 made = 0; made < count; ++made) rows.push_back(transfer(at_us, gateway));
    transfers_[gateway] += count;
    if (is_payroll) payroll_rows_made_ += count;
  }
  rows_made_ += count;
}

Expected<std::vector<Row>> Workload::next_chunk() {
  std::vector<Row> rows;
  while (rows_made_ < total_rows_ && rows.size() < chunk_rows) {
    if (!next_at_us_) next_at_us_ = next_time_us();
    if (next_payout_us() < *next_at_us_) {
      add_payout(rows);
    } else {
      add_arrival(*std::exchange(next_at_us_, std::nullopt), rows);
    }
  }
  return rows;
}

}  // namespace keelhold::bench
