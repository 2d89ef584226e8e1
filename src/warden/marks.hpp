#pragma once

#include <map>

#include "base/runtime.hpp"
#include "warden/state.hpp"

namespace keelhold {

// The highest VoteMark that each replica disk has reported. It goes into the next grant on that disk and no
// other, so a replica that lies about its mark harms only its own incarnation.
//
// Marks change with every block. So they are kept apart from WardenState, which must be on disk before the
// warden acts, and are saved in the background about once a second. Each state that is written takes a copy
// along, which limits the harm if this file alone comes back old.
//
// The marks are *in doubt* if the file is lost, or if the state beside it turns out to be old or lost.
// Nothing can then show that a disk has all its votes, so each gets a mark that it cannot reach.
class Marks {
 public:
  // For a warden that has no disks yet.
  static Expected<> format(Files& files);
  // Fails only if the file is unreadable.
  static Expected<Marks> load(Runtime& runtime, Files& files, const WardenState& state);

  void note(Incarnation incarnation, VoteMark mark);
  // From the last process that was leased on the disk, while it votes. It knows what the warden has lost.
  void regain(Incarnation incarnation, VoteMark mark);
  void copy_to(WardenState& state) const;
  VoteMark of(Incarnation incarnation) const;

  void doubt();
  // Until it is saved, no state may be written. A restart would take the marks to be as new as that state.
  bool has_unsaved_doubt() const { return in_doubt_ && !is_doubt_saved_; }
  // Must come before any grant, and only with a saved state, since no other is sure to name every disk.
  // Applies the doubt to its disks, and forgets the others.
  void settle(const WardenState& saved);

  // Saves if that is due.
  void poll();

 private:
  Marks(Runtime& runtime, Files& files) : runtime_(runtime), files_(files) {}

  Runtime& runtime_;
  Files& files_;
  std::map<Incarnation, VoteMark> marks_;
  bool in_doubt_ = false;
  bool is_doubt_saved_ = false;
  bool changed_ = false;
  bool saving_ = false;
  Time next_save_;
};

}  // namespace keelhold
