#pragma once

#include <map>

#include "base/runtime.hpp"
#include "warden/links.hpp"
#include "warden/state.hpp"

namespace keelhold {

// The highest VoteMark that each replica disk has reported. It goes into the next grant on that disk and no
// other, so a replica that lies about its mark harms only its own incarnation.
//
// Marks change with every block. So they are kept apart from WardenState, which must be on disk before the
// warden acts, and are saved in the background about once a second: in a file, and at the agents (see
// MarkCopies). Each state that is written takes a copy along. A bay's mark gives way only to a higher one or
// to a later disk's, so any copies can be merged, in any order.
//
// The marks are *in doubt* if the file is lost, or if the state beside it turns out to be old or lost. The
// warden then decides nothing until it has regained each disk's, or has given up on it.
class Marks {
 public:
  // For a warden that has no disks yet.
  static Expected<> format(Files& files);
  // Fails only if the file is unreadable.
  static Expected<Marks> load(Runtime& runtime, Files& files);

  void note(const Disk& disk, VoteMark mark);
  void note(const BayMark& mark);
  void copy_from(const WardenState& state);
  void copy_to(WardenState& state) const;
  VoteMark of(const Disk& disk) const;
  std::vector<BayMark> all() const;

  void doubt();
  bool is_in_doubt() const { return in_doubt_; }
  // Until it is saved, no state may be written. A restart would take the marks to be as new as that state.
  bool has_unsaved_doubt() const { return in_doubt_ && !is_doubt_saved_; }
  void end_doubt();
  // Gives the disk a mark that it cannot reach.
  void give_up(const Disk& disk);
  bool is_given_up(const Disk& disk) const;

  // Begins to save them if that is due, and then returns true.
  bool poll();

 private:
  Marks(Runtime& runtime, Files& files) : runtime_(runtime), files_(files) {}

  Runtime& runtime_;
  Files& files_;
  std::map<Place, BayMark> marks_;
  bool in_doubt_ = false;
  bool is_doubt_saved_ = false;
  bool changed_ = false;
  bool saving_ = false;
  Time next_save_;
};

// The agents' copies of the marks. A warden whose state is witnessed has heard from a majority of its agents,
// and so has every mark that a majority held, whatever has become of its own disk.
class MarkCopies {
 public:
  MarkCopies(const Cluster& cluster, const WardenSettings& settings, const SigningKey& key, Runtime& runtime,
             WardenLinks& links, Marks& marks);

  void on_report(HostId host, const MarksRecord& record);
  // The agent holds marks that this warden has signed.
  bool has_shown(HostId host) const { return copies_[host].is_own; }

  bool have_all_reported() const;

  // The state is saved, and the marks are not in doubt. Until then an agent that has shown none is given
  // none, since it would pass them off as the latest.
  void on_sure();
  // Sends the marks to the agents that lack them, if that is due or `at_once`.
  void poll(Term term, bool at_once);

 private:
  struct Copy {
    std::optional<MarksRecord> record;  // as reported since this warden started
    bool is_own = false;
  };

  const Cluster& cluster_;
  const SigningKey& key_;
  Runtime& runtime_;
  WardenLinks& links_;
  Marks& marks_;
  const Seat seat_;
  std::vector<Copy> copies_;  // by HostId
  std::optional<MarksRecord> signed_;
  bool is_sure_ = false;
  Time next_send_;
};

}  // namespace keelhold
