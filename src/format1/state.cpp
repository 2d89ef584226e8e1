#include "format1/state.hpp"

#include <ranges>

#include "base/overloaded.hpp"
#include "base/rank.hpp"

namespace keelhold::format1 {
namespace {

constexpr u64 slots_per_gateway = 13;
constexpr u64 outcomes_kept = 1 << 20;
constexpr u64 all_ok = ~u64{0};
constexpr u64 handover_gap_blocks = 128;
constexpr std::size_t max_operations = 1024;

struct Submission {
  static constexpr std::string_view domain = "keelhold/submission";

  Digest order{};
  Nonce nonce{};
};

struct Result {
  static constexpr std::string_view domain = "keelhold/result";

  Digest request{};
  std::vector<OperationResult> operations;
};

Digest digest_of_request(const Request& request, Format format) {
  if (const auto* signed_order = std::get_if<OperatorRequest>(&request))
    return digest_of(Submission{digest_of(signed_order->order), signed_order->nonce});
  return std::visit([&](const auto& kind) { return digest_in(format, kind.order); }, request);
}

Tip tip_in(const std::vector<Tip>& tips, LaneId lane) {
  const auto found = std::ranges::find(tips, lane, &Tip::lane);
  return found != tips.end() ? *found : Tip{lane};
}

}  // namespace

std::optional<State> State::read(const Cluster& cluster, ByteView pages, Format format) {
  State state(cluster, format);
  Chain& chain = state.chain_;
  codec::Reader reader(pages, codec::Reader(pages).memory_left(), format);
  if (!reader.read(chain) || chain.header.roster.size() != cluster.seats() ||
      chain.handovers.size() != cluster.seats())
    return std::nullopt;
  for (u64 slot = 0; slot / slots_per_gateway < chain.gateways_with_recent_verdicts; ++slot) {
    if (!reader.read(state.recent_[slot])) return std::nullopt;
  }
  state.recent_outcomes_.resize(outcomes_kept);
  for (u64 index = 0; index < std::min(chain.recent_outcomes_written, outcomes_kept); ++index) {
    if (!reader.read(state.recent_outcomes_[index])) return std::nullopt;
  }
  auto ledger = Ledger::read(cluster.segment_entries(), reader, format);
  if (!ledger) return std::nullopt;
  state.ledger_ = std::move(*ledger);
  return state;
}

std::optional<std::vector<const Batch*>> State::gather(const Block& block, const Batches& known) const {
  if (block.epoch != header().epoch || block.height != header().height + 1 ||
      !is_increasing(block.tips, &Tip::lane))
    return std::nullopt;
  std::vector<Tip> tips = block.tips;
  const LaneId first{static_cast<Seat>(block.height.value % cluster_->seats())};
  std::ranges::rotate(tips, std::ranges::lower_bound(tips, first, {}, &Tip::lane));
  std::vector<const Batch*> batches;
  for (Tip tip : tips | std::views::reverse) {
    for (const Tip executed = tip_in(chain_.tips, tip.lane); tip.number > 0 && tip.is_beyond(executed);
         --tip.number) {
      const auto found = known.find(tip.digest);
      if (found == known.end()) return std::nullopt;
      batches.push_back(&found->second);
      tip.digest = found->second.parent;
    }
  }
  std::ranges::reverse(batches);
  return batches;
}

void State::execute(const Block& block, const std::vector<const Batch*>& batches) {
  BlockHeader& header = chain_.header;
  const Roster roster = header.roster;
  header.parent = digest_of(header);
  header.height = block.height;
  header.block = digest_of(block);
  const Time block_time = is_date(block.time) ? block.time : header.time;
  header.time = std::max(header.time, block_time);
  MerkleTree results;
  for (const Batch* batch : batches) {
    for (const Request& request : batch->requests) {
      const Digest digest = digest_of_request(request, format_);
      results.append(digest_of(Result{digest, execute(request, digest, block_time)}));
    }
  }
  header.result_count = static_cast<u32>(results.size());
  header.results_root = results.root();
  header.journal_size = ledger_.journal.size();
  header.journal_root = ledger_.journal.root();
  for (const Tip& tip : block.tips) {
    if (!tip.is_beyond(tip_in(chain_.tips, tip.lane))) continue;
    std::erase_if(chain_.tips, [&](const Tip& known) { return known.lane == tip.lane; });
    chain_.tips.push_back(tip);
  }
  if (std::exchange(header.era, ledger_.era) == ledger_.era && header.roster == roster) return;
  ++header.epoch;
  chain_.tips.clear();
}

std::vector<OperationResult> State::execute(const Request& request, const Digest& digest, Time block_time) {
  Time& time = chain_.header.time;
  return std::visit(
      Overloaded{[&](const GatewayRequest& kind) {
                   std::vector<OperationResult> results = ledger_.execute(kind.order, time);
                   remember_or_repeat(kind.order, digest, results);
                   return results;
                 },
                 [&](const OperatorRequest& kind) {
                   const auto* set = std::get_if<SetTime>(&kind.order.action);
                   if (set != nullptr && kind.order.serial == ledger_.next_serial && is_date(set->not_before))
                     time = std::max(block_time, set->not_before);
                   return std::vector{ledger_.execute(kind.order, time)};
                 },
                 [&](const HandoverRequest& kind) {
                   return std::vector{
                       OperationResult{hand_over(kind.order, block_time), ledger_.journal.size()}};
                 }},
      request);
}

void State::remember_or_repeat(const GatewayOrder& order, const Digest& digest,
                               std::vector<OperationResult>& results) {
  std::vector<OperationResult*> transfers;
  u64 slot = 0;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const auto* transfer = std::get_if<Transfer>(&order.operations[index]);
    if (transfer == nullptr) continue;
    if (transfers.empty()) slot = order.gateway * slots_per_gateway + transfer->id % slots_per_gateway;
    transfers.push_back(&results[index]);
  }
  if (transfers.empty()) return;
  const auto are_all = [&](Outcome lowest, Outcome highest) {
    return std::ranges::all_of(
        transfers, [&](const auto* one) { return one->outcome >= lowest && one->outcome <= highest; });
  };
  u64& written = chain_.recent_outcomes_written;
  if (are_all(Outcome::ok, Outcome::insufficient_funds)) {
    recent_[slot] = {digest, transfers.front()->position};
    if (are_all(Outcome::ok, Outcome::ok)) return;
    recent_[slot].outcomes_at = written;
    for (const auto* one : transfers)
      recent_outcomes_[written++ % outcomes_kept] = static_cast<u8>(one->outcome);
    return;
  }
  if (!are_all(Outcome::decided_earlier, Outcome::decided_earlier) || recent_[slot].request != digest) return;
  const RecentRequest& first = recent_[slot];
  const bool were_ok = first.outcomes_at == all_ok;
  if (!were_ok && written - first.outcomes_at > outcomes_kept) return;
  for (u64 index = 0; index < transfers.size(); ++index) {
    *transfers[index] = {
        were_ok ? Outcome::ok : Outcome{recent_outcomes_[(first.outcomes_at + index) % outcomes_kept]},
        first.first_entry + index};
  }
}

Outcome State::hand_over(const HandoverOrder& order, Time block_time) {
  BlockHeader& header = chain_.header;
  if (order.seat >= cluster_->seats() || order.to <= order.from) return Outcome::invalid;
  const bool begins_term = term_of(order.to) > term_of(header.roster[order.seat]);
  if (!begins_term && header.roster[order.seat] != order.from) return Outcome::decided_earlier;
  LastHandover& last = chain_.handovers[order.seat];
  if (!begins_term && block_time < last.time + cluster_->genesis().min_handover_gap &&
      header.height < last.height + handover_gap_blocks)
    return Outcome::too_early;
  last = {block_time, header.height, order.first_key};
  header.roster[order.seat] = order.to;
  return Outcome::ok;
}

bool is_authentic(const Cluster& cluster, const Request& request, Format format) {
  const Genesis& genesis = cluster.genesis();
  return std::visit(
      Overloaded{
          [&](const GatewayRequest& kind) {
            const std::size_t count = kind.order.operations.size();
            return count >= 1 && count <= max_operations &&
                   cluster.verify(kind.order.key, digest_of(kind.order), kind.signature);
          },
          [&](const OperatorRequest& kind) {
            const auto is_good = [&](const OperatorSignature& one) {
              return one.index < genesis.operators.size() &&
                     cluster.verify(genesis.operators[one.index], digest_of(kind.order), one.signature);
            };
            return kind.order.serial == 0 || (kind.signatures.size() >= genesis.operator_threshold &&
                                              is_increasing(kind.signatures, &OperatorSignature::index) &&
                                              std::ranges::all_of(kind.signatures, is_good));
          },
          [&](const HandoverRequest& kind) {
            if (kind.order.seat >= cluster.seats() || !keelhold::is_authentic(cluster, kind.wardens))
              return false;
            const Appointment warden = warden_of(cluster, kind.wardens.list, kind.order.seat);
            return term_of(kind.order.to) == warden.term &&
                   cluster.verify(warden.key, digest_in(format, kind.order), kind.signature);
          }},
      request);
}

}  // namespace keelhold::format1
