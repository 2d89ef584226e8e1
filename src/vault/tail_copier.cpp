#include "vault/tail_copier.hpp"

#include <algorithm>

#include "protocol/entry_format.hpp"

namespace keelhold {
namespace {

using Status = OfferResult::Status;

constexpr Duration min_interval = 2 * TailChecker::min_gap;
constexpr Duration reply_timeout = 2s;
// The segment fetcher counts its queries up from 0.
constexpr u64 tail_query = ~u64{0};

}  // namespace

TailCopier::TailCopier(Seat seat, Duration lifetime, Runtime& runtime, PeerLinks& peers,
                       const Neighbours& neighbours, const JournalTree& tree, Intake& intake)
    : seat_(seat),
      interval_(std::clamp(lifetime / 2, min_interval, max_interval)),
      runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      tree_(tree),
      intake_(intake),
      next_step_(runtime.now() + interval_) {}

Time TailCopier::poll() {
  const Time now = runtime_.now();
  const bool is_idle = std::holds_alternative<Idle>(state_);
  // All that the tail has now is younger than that seal.
  if (is_idle && std::exchange(seen_sealed_, tree_.sealed()) != tree_.sealed()) {
    next_step_ = now + interval_;
    keep_only(0);
  }
  // The clock may have been set back.
  if (is_idle) next_step_ = std::min(next_step_, now + interval_);
  if (now < next_step_) return next_step_;
  if (auto* asking = std::get_if<Asking>(&state_)) {
    begin_fetch(std::move(*asking));
  } else {
    is_idle ? ask() : try_again();
  }
  return next_step_;
}

void TailCopier::ask() {
  Asking asking;
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    if (neighbour.seat != seat_ || !neighbour.sealed) continue;
    asking.asked.insert(peer);
    peers_.send_to(peer, HistoryMessage{FetchTop{}});
  }
  state_ = std::move(asking);
  asked_at_ = runtime_.now();
  next_step_ = asked_at_ + reply_timeout;
}

void TailCopier::on_top(PeerId peer, const JournalTop& top) {
  auto* asking = std::get_if<Asking>(&state_);
  if (asking == nullptr || asking->asked.erase(peer) == 0) return;
  if (!asking->furthest ||
      top.attested.header.journal_size > asking->furthest->attested.header.journal_size) {
    asking->source = peer;
    asking->furthest = top;
  }
  if (asking->asked.empty()) begin_fetch(std::move(*asking));
}

void TailCopier::begin_fetch(Asking asking) {
  if (!asking.furthest) return try_again();
  const SegmentNumber segment = asking.furthest->attested.header.journal_size >> tree_.shape().segment_bits();
  const u64 whole_chunks = held_entries() - held_entries() % tree_.shape().fan_out();
  keep_only(std::exchange(segment_, segment) == segment ? whole_chunks : 0);
  state_ = Fetching{asking.source, std::move(*asking.furthest)};
  fetch_or_offer();
}

void TailCopier::fetch_or_offer() {
  const TreeShape& shape = tree_.shape();
  auto& [source, top] = std::get<Fetching>(state_);
  const u64 count = top.attested.header.journal_size % shape.segment_entries();
  if (count == 0) {
    state_ = Idle{};
    next_step_ = asked_at_ + interval_;
  } else if (held_entries() >= count) {
    keep_only(count);
    offer(std::move(top));
  } else {
    const auto first = static_cast<u32>(held_entries() / shape.fan_out());
    peers_.send_to(source, HistoryMessage{FetchChunks{
                               tail_query, segment_, {}, first, static_cast<u32>(shape.chunks())}});
    next_step_ = runtime_.now() + reply_timeout;
  }
}

void TailCopier::on_chunks(PeerId peer, const Chunks& reply) {
  const auto* fetching = std::get_if<Fetching>(&state_);
  if (fetching == nullptr || peer != fetching->source || reply.query != tail_query ||
      reply.first * tree_.shape().fan_out() != held_entries())
    return;
  const u64 held_before = held_entries();
  for (ByteView rest : reply.chunks) {
    while (const auto length = entry_length(rest)) {
      entries_.insert(entries_.end(), rest.begin(), rest.begin() + static_cast<std::ptrdiff_t>(*length));
      ends_.push_back(entries_.size());
      rest = rest.subspan(*length);
    }
  }
  held_entries() > held_before ? fetch_or_offer() : try_again();
}

void TailCopier::offer(JournalTop top) {
  state_ = Offering{};
  next_step_ = never;
  runtime_.run(
      Queue::store,
      [&intake = intake_, tail = TailOffer{std::move(top), entries_}] { return intake.offer_tail(tail); },
      [this](const OfferResult& result) {
        if (result.status == Status::unattested) return try_again();
        if (result.status == Status::refused) keep_only(0);
        if (result.status != Status::stored)
          runtime_.warn("the journal's tail is not stored: {}", result.cause);
        state_ = Idle{};
        next_step_ = std::max(asked_at_ + interval_, runtime_.now() + TailChecker::min_gap);
      });
}

void TailCopier::try_again() {
  state_ = Idle{};
  next_step_ = runtime_.now() + min_interval;
}

void TailCopier::keep_only(u64 count) {
  ends_.resize(count);
  entries_.resize(ends_.empty() ? 0 : ends_.back());
}

}  // namespace keelhold
