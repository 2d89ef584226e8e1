#pragma once

#include <deque>

#include "consensus/summary_table.hpp"
#include "consensus/sync_timer.hpp"
#include "consensus/views.hpp"

namespace keelhold {

// Decides when to suspect the leader, by one rule, which is Prime's turnaround time: whatever this replica
// sees certified, the leader must propose within bound(). Time spent beyond that draws on a grace that is
// earned back slowly, and a leader that has used it up is suspected.
//
// Only the leader's own part is timed, so slow disks depose nobody: the clock stops at a proposal that lacks
// nothing here but its batches' sync. That is enough because a block which f + 1 honest replicas prepare
// needs nothing more from the leader (Agreement::adopt). What remains are PBFT's plain timeouts, for a view
// that does not start and for a block that is never decided.
class LeaderMonitor {
 public:
  // An honest machine hiccups now and then. So a leader may overrun the bound by this much in all, and earns
  // it back so slowly that a faulty one can spend it on few requests.
  static constexpr Duration grace = 70ms;
  static constexpr int time_to_earn_grace = 200;

  LeaderMonitor(const Context& context, SummaryTable& summaries, const Agreement& agreement, Views& views)
      : context_(context),
        summaries_(summaries),
        agreement_(agreement),
        views_(views),
        graced_(views.leader()) {}

  // Follows the measured network, and doubles with each view that decides nothing.
  Duration bound() const;
  Duration disk_delay() const { return own_syncs_.delay(); }

  // A new epoch gives nobody fresh grace.
  void go_on_from(const LeaderMonitor& earlier);

  // While the backstop finds that blocks take long under honest leaders too, they have longer to be decided.
  void set_decision_doublings(unsigned doublings) { decision_doublings_ = doublings; }

  // A replica that is over a pipeline behind f + 1 others cannot tell what has been proposed, so its clocks
  // stop. They are not cleared, or a faulty leader would gain from a moment's lag.
  void set_behind(bool is_behind) { is_behind_ = is_behind; }

  // `expects_blocks` is false once this replica has executed the end of the epoch.
  Time poll(bool expects_blocks);

 private:
  // Certified, and not yet proposed.
  struct Owed {
    Tips tips;
    Summaries certificate;
    Time since;
    LogMark syncing = 0;  // this replica's last record at that time, until it is synced
    bool forwarded = false;
    bool has_had_pause = false;
  };

  // A height that has been wanted, without being reached, since a time.
  struct Awaited {
    Height height;
    Time since;

    // When the wait began; `never` if there is none.
    Time update(Height wanted, Height reached, Time now);
  };

  struct FormerLeader {
    Seat seat = 0;
    Duration grace_used;
    Time grace_reckoned_at;
  };

  Duration doubled(Duration base) const;
  Duration forwarding_wait() const;
  void notice_view();
  void notice_leader();
  Time notice_certificates(const Tips& proposed);
  Time owed_since(const Tips& tips, const Tips& known) const;
  void wait_for_own_syncs();
  bool is_pipeline_full();
  Time forward_oldest(const Tips& proposed);
  Time proposal_deadline() const;
  Time decision_deadline(bool expects_blocks);
  Time add_grace(Time deadline);

  const Context& context_;
  SummaryTable& summaries_;
  const Agreement& agreement_;
  Views& views_;
  SyncTimer own_syncs_;

  std::pair<View, bool> view_seen_{View{}, true};
  Time view_seen_at_;
  Height decided_seen_;
  unsigned failed_views_ = 0;

  std::deque<Owed> owed_;
  u64 table_version_seen_ = 0;
  Time table_seen_at_;
  Height paused_until_executed_;
  std::optional<Time> paused_at_;
  bool is_behind_ = false;
  Seat graced_;  // whose grace this is
  Duration grace_used_{};
  Time grace_reckoned_at_;
  std::deque<FormerLeader> former_leaders_;  // the last f - 1, the latest first
  Awaited decision_;
  unsigned decision_doublings_ = 0;
};

}  // namespace keelhold
