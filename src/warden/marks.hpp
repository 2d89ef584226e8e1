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
// along, which is at most 10 s old, for a warden that must catch up from its agents.
class Marks {
 public:
  // For a warden that has no disks yet.
  static Expected<> format(Files& files);
  // Fails only if the file is unreadable. If it is lost, nothing can show that a disk of `state` has all its
  // votes, so each gets a mark that it cannot reach.
  static Expected<Marks> load(Runtime& runtime, Files& files, const WardenState& state);

  void note(Incarnation incarnation, VoteMark mark);
  void copy_to(WardenState& state) const;
  // Lowers none.
  void copy_from(const WardenState& state);
  VoteMark of(Incarnation incarnation) const;

  // Forgets the disks that `state` no longer has, and saves if that is due.
  void poll(const WardenState& state);

 private:
  Marks(Runtime& runtime, Files& files) : runtime_(runtime), files_(files) {}

  Runtime& runtime_;
  Files& files_;
  std::map<Incarnation, VoteMark> marks_;
  bool changed_ = false;
  bool saving_ = false;
  Time next_save_;
};

}  // namespace keelhold
