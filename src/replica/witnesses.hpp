#pragma once

#include <deque>

#include "base/own_pauses.hpp"
#include "base/runtime.hpp"
#include "protocol/witness_messages.hpp"
#include "replica/eligibility.hpp"
#include "storage/vote_copy.hpp"

namespace keelhold {

// The replica's side of its witnesses. It saves each vote's record at two of them while the log syncs it, and
// after a restart it takes back what they hold. See spec/witnesses.pml.
//
// Invariants:
// - A record counts as witnessed once two witnesses have synced a copy that covers it.
// - A resumed process writes nothing until it knows every vote that left. That takes copies from all its
//   witnesses but one, or all that was in its predecessor's final copy. Once every witness has answered, two
//   copies will do, or the operators' word for its disk.
// - Those copies may all be from snapshots. It is sure that they are not if all its witnesses but one show
//   marks, or the final copy was a sure process's. Only a sure process leaves marks.
// - Once a process has declared a copy final, nothing more counts as witnessed.
// - Every copy that is shown is joined, however late, and the result is written back before the next vote.
//
// Each record goes at once to two preferred witnesses, as a delta. The others are brought up to date ten
// times a second, and at once if a preferred one is slow, whose place they then take.
class Witnesses {
 public:
  Witnesses(Runtime& runtime, WitnessLinks& links) : runtime_(runtime), links_(links) {}

  // Until this is called, it does nothing. `logged` is what the log holds. Nothing is known to have been
  // written before only if `is_first_process`, whose key is new.
  void start(WitnessHello hello, const std::vector<WitnessContact>& contacts, const VotePiece& logged,
             bool is_first_process);

  // The log's blocks beyond this one were added by processes that had not read their witnesses.
  void on_resume_point(Height height) { logged_height_ = height; }
  // Where the witnesses of the seat's hosts are now. A replaced host is a witness that has lost its files.
  void on_contacts(const std::vector<WitnessContact>& contacts);
  // The final_copy() of the process just before this one, by the word of the host's agent.
  void on_predecessors_final_copy(const Bytes& outline);
  // The operators' word. It counts only while the process lacks_copies(), and no witness has refuted it.
  void on_disks_are_true();
  // The copy has been found to hold all that safety needs. The process must have read its witnesses.
  void become_sure();

  void on_message(std::size_t index, const FromWitness& message);
  void on_down(std::size_t index);

  // `mark` is the consensus core's.
  void on_record(const OrderingRecord& record, LogMark mark);
  // The state has come this far, which is on disk once the log has synced `logged`.
  void on_state(const VoteBasis& basis, LogMark logged);
  Time poll(LogMark log_synced);

  // True once after the witnesses have shown something that this process did not know. It is in copy().
  bool take_news() { return has_read_ && std::exchange(has_news_, false); }
  const VoteCopy& copy() const { return copy_; }
  // Enough copies have been read, and all that they held is written back.
  bool is_ready() const { return has_read_ && !has_news_ && witnessed_serial_ >= written_back_at_; }
  bool has_read() const { return has_read_; }
  bool is_sure() const { return is_sure_; }
  // As far as witnesses can give it.
  VoteEvidence evidence() const;
  // Every vote's record up to this mark of the core's is witnessed.
  LogMark witnessed() const { return witnessed_mark_; }

  // It has waited for its witnesses for so long that it should be replaced.
  bool is_stuck() const;
  // How long it has lately taken to have a record witnessed.
  Duration save_time() const { return save_time_; }
  Duration last_save_time() const { return last_save_time_; }
  std::size_t count() const { return links_by_index_.size(); }
  std::vector<WitnessStatus> statuses() const;
  // Enough witnesses have answered for it to vote, but a vote may be missing from all that they have shown.
  bool lacks_copies() const;
  bool is_disk_known_old() const { return !has_read_ && shown_height_ > logged_height_; }
  // Declared as the lease ends, if too few witnesses are up for the next process to find two copies.
  const std::optional<Bytes>& final_copy() const { return final_copy_; }

 private:
  // A serial names one state of the copy. It rises with each record.
  using Serial = u64;

  struct Link {
    enum class State : u8 { down, dialling, idle, writing };

    WitnessContact contact;
    State state = State::down;
    Time since;        // in that state
    Time last_idle;    // or when this process began to dial
    u32 timeouts = 0;  // in a row
    bool is_preferred = false;
    bool has_answered = false;
    bool had_copy = false;
    bool had_mark = false;
    std::optional<Serial> overdue;  // the last connection may still answer this, until the next is made
    // Of this connection.
    Serial sent = 0;
    Serial stored = 0;
    Time sent_at;
    std::size_t pieces = 0;
    std::size_t bytes = 0;

    bool is_up() const { return state == State::idle || state == State::writing; }
  };

  struct Unwitnessed {
    Serial serial = 0;
    LogMark mark = 0;
    Time since;
  };

  void enter(Link& link, Link::State state);
  void on_shown(Link& link, const ShownCopy& shown);
  void consider_copies();
  VoterId voter() const { return {hello_.lease.terms.incarnation, hello_.first_key}; }
  Recall recall_by_final_copy() const;
  Time consider_final_copy();
  void discount_own_pause();
  static void resume_writing(Link& link);
  void on_stored(Link& link, Serial serial);
  void write_back();
  void admit_records();
  void choose_preferred();
  Time hedge_at() const;
  Time tend(std::size_t index);
  void dial(std::size_t index);
  void send(std::size_t index);

  Runtime& runtime_;
  WitnessLinks& links_;
  WitnessHello hello_;
  std::vector<Link> links_by_index_;
  std::optional<Time> began_;  // at the first poll
  OwnPauses pauses_{runtime_.now()};

  VoteCopy copy_;
  Height logged_height_;  // executed, by the log as this process found it
  Height shown_height_;   // the same, by the witnesses' copies
  bool has_read_ = false;
  bool has_news_ = false;
  bool is_sure_ = false;
  std::optional<Bytes> predecessors_final_copy_;
  bool has_probed_ = false;  // its witnesses, before its lease ends
  std::optional<Bytes> final_copy_;
  std::deque<std::pair<LogMark, VoteBasis>> unsynced_states_;
  // These wait for the block that began their epoch to be synced.
  std::deque<std::pair<LogMark, VoteRecord>> held_back_;

  Serial serial_ = 0;
  std::deque<VoteRecord> recent_;  // the records of the last serials, for deltas
  std::deque<Unwitnessed> unwitnessed_;
  Serial written_back_at_ = 0;
  Serial witnessed_serial_ = 0;
  LogMark witnessed_mark_ = 0;
  Duration save_time_{};
  Duration last_save_time_{};
};

}  // namespace keelhold
