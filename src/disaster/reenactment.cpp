#include "disaster/reenactment.hpp"

#include "audit/any_entry.hpp"

namespace keelhold {
namespace {

bool is_a(EntryType type, const EntryFrame& frame) {
  return frame.head.type == static_cast<u8>(type);
}

// A stop command's entry for the gateway that it names comes last.
bool precedes_named_stop(const EntryFrame& frame, ByteView bytes) {
  if (!is_a(EntryType::revocation, frame)) return false;
  const auto entry = decode_entry(bytes);
  return entry && std::get<tail::Revocation>(entry->tail).along_with;
}

}  // namespace

Reenactment::Reenactment(const Cluster& cluster, std::span<const PublicKey> opening_keys,
                         std::optional<Time> format1_ended)
    : cluster_(cluster),
      format1_ended_(format1_ended),
      replay_(Format1Reenactment(cluster.genesis().opening, opening_keys)),
      journal_(cluster.segment_entries()) {}

Reenactment::Reenactment(const Cluster& cluster, LedgerState state, const Journal& journal,
                         ByteView last_entry)
    : cluster_(cluster), replay_(LedgerReplay(std::move(state))), journal_(journal.pages()) {
  journal_.append(journal.tail_entries());
  if (const auto frame = frame_of(last_entry)) {
    time_ = frame->head.time;
    seed_ = frame->seed;
  }
}

Expected<> Reenactment::add(ByteView entry) {
  const auto frame = frame_of(entry);
  if (!frame) return add_format1(entry);
  KEELHOLD_TRY(begin_format3(frame->head.time));
  const bool is_expiry = is_a(EntryType::expiry, *frame);
  if (is_a(EntryType::expiry, last_held_) && (!is_expiry || frame->seed != last_held_.seed))
    KEELHOLD_TRY(end_block());
  if (held_count_ > 0 && frame->seed != last_held_.seed) return broken();  // all that is held is of one block
  held_.insert(held_.end(), entry.begin(), entry.end());
  ++held_count_;
  last_held_ = *frame;
  const bool may_go_on = frame->first.is_of_call() ? !frame->first.ends_call()
                                                   : is_expiry || is_a(EntryType::window, *frame) ||
                                                         precedes_named_stop(*frame, entry);
  return may_go_on ? Expected<>() : end_block();
}

Expected<> Reenactment::end_block() {
  if (held_count_ == 0) return {};
  auto& replay = std::get<LedgerReplay>(replay_);
  for (const ByteView entry : split_entries(held_)) {
    if (!replay.add(entry)) return broken();
  }
  if (!replay.is_at_boundary()) return broken();
  journal_.append(held_);
  time_ = last_held_.head.time;
  seed_ = last_held_.seed;
  held_.clear();
  held_count_ = 0;
  return {};
}

std::optional<ByteView> Reenactment::rest_of(ByteView segment) const {
  const ByteView known = size() % cluster_.segment_entries() != 0 ? journal_.tail_entries() : ByteView{};
  if (std::ranges::mismatch(known, segment).in1 != known.end()) return std::nullopt;
  return segment.subspan(known.size());
}

Reenactment Reenactment::fork() {
  if (const auto* old = std::get_if<Format1Reenactment>(&replay_)) return {*this, *old};
  LedgerState state = std::get<LedgerReplay>(std::move(replay_)).finish();
  Snapshot pages;
  state.share_into(pages);
  replay_.emplace<LedgerReplay>(std::move(state));
  UnreadPages unread(pages);
  return {*this, LedgerReplay(LedgerState::restore(unread, {}).value())};
}

Reenactment::Reenactment(const Reenactment& original, std::variant<Format1Reenactment, LedgerReplay> replay)
    : cluster_(original.cluster_),
      format1_ended_(original.format1_ended_),
      replay_(std::move(replay)),
      journal_(original.journal_.pages()),
      time_(original.time_),
      seed_(original.seed_),
      held_(original.held_),
      held_count_(original.held_count_),
      last_held_(original.last_held_) {
  journal_.append(original.journal_.tail_entries());
}

Expected<Ledger> Reenactment::finish() && {
  // Only where the rest of format 1 is lost, with the upgrade's own void entries.
  if (const auto* old = std::get_if<Format1Reenactment>(&replay_)) {
    for (const JournalEntry& entry : old->voids_for_skipped_ids()) KEELHOLD_TRY(add_format1(encode(entry)));
  }
  KEELHOLD_TRY(begin_format3(time_));
  return Ledger(ClearingLedger(std::get<LedgerReplay>(std::move(replay_)).finish(), seed_),
                std::move(journal_));
}

Expected<> Reenactment::add_format1(ByteView entry) {
  auto* old = std::get_if<Format1Reenactment>(&replay_);
  if (old == nullptr || !old->add(entry)) return broken();
  journal_.append(entry);
  time_ = old->time();
  return {};
}

Expected<> Reenactment::begin_format3(Time time) {
  const auto* old = std::get_if<Format1Reenactment>(&replay_);
  if (old == nullptr) return {};
  if (!old->voids_for_skipped_ids().empty()) return broken();
  const Time ended = format1_ended_.value_or(journal_.size() > 0 ? time : Time{});
  auto state = LedgerState::from(old->state(ended), {.capacity = cluster_.remembered_calls()},
                                 cluster_.opening_version());
  KEELHOLD_TRY(state);
  replay_.emplace<LedgerReplay>(std::move(*state));
  return {};
}

tl::unexpected<Error> Reenactment::broken() const {
  return failure("entry {} breaks the ledger's rules", journal_.size());
}

}  // namespace keelhold
