#pragma once

#include "base/ids.hpp"
#include "client/core/jitter.hpp"

namespace keelhold {

// The inquiry into one late request: is its door to blame, or has the whole cluster stalled? It probes
// another door, the witness. If blocks keep advancing, the door is to blame, unless the witness's own
// callers wait about as long. In a stall or an overload, sending again would only add to the backlog, so the
// probes thin out.
//
// The witness may lie that nothing advances, and an idle cluster has no blocks to show. So now and then this
// one request is sent through the witness as a scout, and in between the witness is changed.
class DoorWatch {
 public:
  enum class Step : u8 { wait, probe, send_scout, change_witness };

  DoorWatch(Runtime& runtime, Time sent, Duration patience, std::size_t operations);

  Step next_step();
  Time next_step_at() const { return std::min(probe_at_, escalate_at_); }

  // The witness has answered a probe with this attested height and its own wait. True if the door is to
  // blame.
  bool on_standing(Height height, Duration witness_wait);
  // The scout's answer came first. True if so promptly that the cluster was well when it set out.
  bool is_prompt_for_scout() const;

 private:
  Duration waited() const { return runtime_.now() - sent_; }

  Runtime& runtime_;
  Time sent_;
  Duration patience_;
  Time probe_at_;
  Time escalate_at_;
  Time overload_excuses_until_;
  std::optional<Time> scout_sent_;
  u32 escalations_ = 0;
  std::optional<Height> height_;
  u32 advances_ = 0;
};

}  // namespace keelhold
