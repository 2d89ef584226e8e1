#include "client/core/door_watch.hpp"

namespace keelhold {
namespace {

// One advance is not enough: when a stall ends, the late answer is in the very block that the witness shows.
constexpr u32 advances_to_blame = 2;
constexpr Duration longest_probe_gap = 1s;
constexpr Duration earliest_scout = 300ms;
constexpr Duration longest_escalation_gap = 4s;
constexpr int times_quicker_to_move = 3;
// The witness may lie about overload too, so that puts the scout off only so long: longer for a costly one.
constexpr Duration least_overload_excuse = 1s;
constexpr Duration overload_excuse_per_operation = 10ms;

}  // namespace

DoorWatch::DoorWatch(Runtime& runtime, Time sent, Duration patience, std::size_t operations, std::size_t f)
    : runtime_(runtime),
      sent_(sent),
      patience_(patience),
      probe_at_(runtime.now()),
      escalate_at_(sent + std::max(earliest_scout, 4 * patience) + between(runtime, 0s, earliest_scout / 2)),
      overload_excuses_until_(sent + least_overload_excuse + overload_excuse_per_operation * operations),
      quick_witnesses_left_(f) {}

void DoorWatch::note_witness(DoorId witness) {
  if (std::exchange(witness_, witness) == witness || quick_witnesses_left_ == 0) return;
  --quick_witnesses_left_;
  probe_at_ = runtime_.now();
  if (!scout_sent_) return;
  is_scout_next_ = true;
  escalate_at_ = runtime_.now();
}

DoorWatch::Step DoorWatch::next_step(std::optional<DoorId> witness) {
  if (witness) note_witness(*witness);
  const Time now = runtime_.now();
  if (now >= escalate_at_) {
    const Duration longest_gap =
        quick_witnesses_left_ > 0 && witness ? earliest_scout : longest_escalation_gap;
    escalate_at_ = now + jittered(runtime_, std::max(std::min(waited(), longest_gap), 4 * patience_));
    if (!std::exchange(is_scout_next_, !is_scout_next_)) return Step::change_witness;
    scout_sent_ = now;
    return Step::send_scout;
  }
  if (now < probe_at_) return Step::wait;
  probe_at_ = now + jittered(runtime_, std::min(waited(), longest_probe_gap));
  return Step::probe;
}

DoorWatch::Finding DoorWatch::on_standing(Height height, Duration witness_wait) {
  const bool is_first = !height_;
  advances_ = !is_first && height > *height_ ? advances_ + 1 : 0;
  height_ = std::max(height, height_.value_or(height));
  if (advances_ > 0 && witness_wait > waited() / times_quicker_to_move) {
    escalate_at_ = std::max(escalate_at_, overload_excuses_until_);
    // If that was only a busy moment, the excuse soon runs out.
    const Time excused_until = sent_ + times_quicker_to_move * std::min(witness_wait, longest_escalation_gap);
    probe_at_ = std::min(probe_at_, excused_until + waited() / 4);
    return Finding::witness_is_as_slow;
  }
  // The longer the stall was, the longer an honest door may need for its backlog.
  if (is_first || advances_ > 0) probe_at_ = std::min(probe_at_, runtime_.now() + waited() / 4);
  return advances_ >= advances_to_blame ? Finding::door_is_to_blame : Finding::nothing_yet;
}

bool DoorWatch::is_prompt_for_scout() const {
  return scout_sent_ && runtime_.now() - *scout_sent_ <= patience_;
}

}  // namespace keelhold
