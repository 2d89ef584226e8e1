#pragma once

#include "base/ids.hpp"
#include "client/core/door_links.hpp"
#include "client/core/jitter.hpp"

namespace keelhold {

// The inquiry into one late request: is its door to blame, or has the whole cluster stalled? It probes
// another door, the witness. If blocks keep advancing, the door is to blame, unless the witness's own
// callers wait about as long. In a stall or an overload, sending again would only add to the backlog, so the
// probes thin out.
//
// The witness may lie that nothing advances, and an idle cluster has no blocks to show. So now and then this
// one request is sent through the witness as a scout, and in between the witness is changed. Of f + 1 seats
// one is honest, so the first f witnesses are tried in quick succession, and the rest ever more slowly.
class DoorWatch {
 public:
  enum class Step : u8 { wait, probe, send_scout, change_witness };
  enum class Finding : u8 { nothing_yet, witness_is_as_slow, door_is_to_blame };

  DoorWatch(Runtime& runtime, Time sent, Duration patience, std::size_t operations, std::size_t f);

  // `witness` is the door that would be asked now.
  Step next_step(std::optional<DoorId> witness);
  Time next_step_at() const { return std::min(probe_at_, escalate_at_); }

  // The witness has answered a probe with this attested height and its own wait.
  Finding on_standing(Height height, Duration witness_wait);
  // The answer has come. True if so soon after a scout that the cluster was well when that set out.
  bool is_prompt_for_scout() const;

 private:
  Duration waited() const { return runtime_.now() - sent_; }

  void note_witness(DoorId witness);

  Runtime& runtime_;
  Time sent_;
  Duration patience_;
  Time probe_at_;
  Time escalate_at_;
  Time overload_excuses_until_;
  std::optional<Time> scout_sent_;
  bool is_scout_next_ = true;
  std::optional<DoorId> witness_;
  std::size_t quick_witnesses_left_;
  std::optional<Height> height_;
  u32 advances_ = 0;
};

}  // namespace keelhold
