#pragma once

#include "consensus/agreement.hpp"
#include "protocol/suspicion.hpp"

namespace keelhold {

// Moves the replicas from view to view together.
//
// A complaint is a wish for a later view. It binds nobody, and its author goes on voting, so one replica's
// false alarm costs nothing. f + 1 wishes include an honest one, so every replica joins them; on 2f + 1 a
// replica leaves its view and sends its locks to the next leader. No honest replica is ever left alone in a
// view that the others will not reach.
//
// A wish for a view that nobody has entered leaves only once the view before it is saved. So if any replica
// has entered view w, 2f + 1 have saved w - 1, and a roll call rests on that.
class Views {
 public:
  Views(const Context& context, Agreement& agreement);

  void restore(View view);

  View view() const { return view_; }
  bool in_view() const { return in_view_; }
  bool is_view_saved() const { return entry_logged_ == 0 || context_.effects.is_saved(entry_logged_); }
  Seat leader() const { return context_.terms.leader_of(view_); }

  // These seats had fallen silent before this epoch began.
  void presume_absent(SeatSet seats) { presumed_absent_ = seats; }
  // Nothing has come from the leader for several beats.
  bool is_leader_absent() const;
  // Some seat wishes for another view, and too few of the others are present to do without it.
  bool is_change_needed() const;
  // Asks for the next view, unless it has already.
  void suspect_leader(suspicion::Reason reason);
  bool has_complained() const { return wish_ > view_; }
  const suspicion::Counts& leader_changes() const { return leader_changes_; }

  void on_progress(Seat from, const Progress& progress);
  void on_view_change(Seat from, const SignedViewChange& change);
  void on_new_view(Seat from, const NewView& new_view);

  // The highest block that 2f + 1 seats say they know to be decided.
  Height widely_decided() const;

  // A replica that does not vote still enters views, but shows no leader its locks.
  Time poll(bool votes);

 private:
  struct Member {
    Progress progress;
    Time heard_at;
    Height decided_a_beat_ago;
    Time resent_at;
    std::optional<SignedViewChange> change;  // for a view that this replica leads
  };

  View shown_wish() const { return is_view_saved() ? wish_ : view_; }
  View nth_highest_wish(std::size_t rank) const;
  void follow_wishes();
  void enter(View view);
  void send_view_change();
  std::optional<NewView> choose_view_changes() const;
  void try_new_view();
  void start(const std::vector<Block>& carried_over);
  void announce();
  void resend();

  const Context& context_;
  Agreement& agreement_;
  View view_;
  View wish_;  // this view or the next
  View announced_wish_;
  suspicion::Reason reason_ = suspicion::Reason::joined_others;  // for leaving this view
  suspicion::Counts leader_changes_{};
  bool in_view_ = true;
  LogMark entry_logged_ = 0;
  std::optional<SignedViewChange> own_change_;
  Time repeat_at_;  // the own view change
  Duration repeat_after_{};
  std::optional<NewView> own_new_view_;
  std::vector<Member> members_;
  Time began_;
  SeatSet presumed_absent_;  // until heard from
  Time entered_at_;  // the current view
  Time beat_at_;
};

}  // namespace keelhold
