#pragma once

#include <deque>

#include "ordering/punctuality.hpp"
#include "ordering/summary_table.hpp"
#include "ordering/views.hpp"

namespace keelhold {

// Decides when to complain about the leader. It times one thing above all: the way from handing the leader a
// certificate to the decision of all that it certifies. That takes the same few messages at any load, so the
// bound follows the measured network, and leaving out a lane is as visible as being slow.
class LeaderWatch {
 public:
  LeaderWatch(const Context& context, SummaryTable& summaries, const Agreement& agreement, Views& views)
      : context_(context), summaries_(summaries), agreement_(agreement), views_(views) {}

  // Doubles with each view that decides nothing.
  Duration bound() const;
  // For most blocks, and from the moment of certification: see Punctuality.
  static Duration usual_bound(const Cluster& cluster, Duration bound);
  // For every block, and from the same moment: the wait before a reminder is added.
  static Duration full_bound(Duration bound);

  // A leader that stays on into the next epoch is owed no fresh grace.
  void go_on_from(const LeaderWatch& earlier);

  // `expects_blocks` is false once this replica has executed the end of the epoch.
  Time poll(bool expects_blocks);

 private:
  struct Certified {
    Tips tips;
    Summaries certificate;
    Time since;
    bool handed_over = false;
  };

  // The oldest of this seat's batches that is timed although its certificate may not last.
  struct OwnBatch {
    Tips tips;
    Time since = never;
  };

  // A height that has been wanted, without being reached, since a time.
  struct Awaited {
    Height height;
    Time since;

    // When the wait began; `never` if there is none.
    Time update(Height wanted, Height reached, Time now);
  };

  void notice_view();
  void notice_decisions();
  void notice_certificates();
  void notice_own_batch(const Summaries& all);
  Time watch_certificates();
  // False if a certificate turned out to prove less, and must be looked at again.
  bool remind_of(const Certified& oldest);
  void resume(Duration paused_for);
  Time allow_grace(Time deadline);

  const Context& context_;
  SummaryTable& summaries_;
  const Agreement& agreement_;
  Views& views_;

  std::pair<View, bool> view_seen_{View{}, true};
  Time view_seen_at_;
  Height decided_seen_;
  unsigned failed_views_ = 0;

  std::deque<Certified> certified_;
  OwnBatch own_batch_;
  Punctuality punctuality_;
  u64 table_version_seen_ = 0;
  Time table_seen_at_;
  std::optional<Time> paused_at_;
  Duration grace_used_{};
  Time grace_reckoned_at_;
  Awaited decision_;
  Awaited company_;
};

}  // namespace keelhold
