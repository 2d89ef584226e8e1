#pragma once

#include <bitset>
#include <map>
#include <set>
#include <unordered_set>

#include "protocol/limits.hpp"
#include "protocol/links.hpp"

namespace keelhold::sim {

class Stage;

// Reads every message between peers, and fails the run as soon as honest replicas contradict themselves or
// each other, or take a step that could lead there.
class AgreementWatch {
 public:
  explicit AgreementWatch(Stage& stage) : stage_(stage) {}

  // The sender may outlive its lease by `host_lag`, the most that its own host's clock has been behind.
  void on_send(const Lease& sender, const PeerMessage& message, Duration host_lag = {});
  // Only counts a vote. A replica counts its own even if it had no link to send it on.
  void tally(const Lease& sender, const PeerMessage& message);
  // An attacker has the message, and may withhold it. If it is a commit, only its own seat may rely on it.
  void note_intercepted(const Lease& sender, const PeerMessage& message);

  // Nothing that is signed with this process's key is held against anyone.
  void note_stolen(const Lease& lease);
  bool is_stolen(const PublicKey& key) const { return stolen_.contains(key); }
  bool is_stolen(const Lease& lease) const { return is_stolen(lease.terms.key); }
  // The incarnation may have forgotten votes. What it attests must still be right.
  void note_spoiled(Seat seat, Incarnation incarnation) { forgetful_.insert({seat, incarnation}); }
  bool is_spoiled(const Lease& lease) const {
    return forgetful_.contains({lease.terms.seat, lease.terms.incarnation});
  }
  // Its disk is set back, perhaps to before it was made. It may lack locks, but must still never vote twice.
  void note_restored(Seat seat, Incarnation incarnation);
  // A restored warden may use the number of a successor again that it had given up and wiped.
  void note_made(Seat seat, Incarnation incarnation);
  // Rule 3: from now on the incarnation must never fill its seat.
  void note_wiped(Seat seat, Incarnation incarnation);
  std::function<void(Seat, Incarnation)> on_wiped;

  // The highest that an honest replica has attested.
  const BlockHeader* newest() const { return headers_.empty() ? nullptr : &headers_.rbegin()->second; }
  const BlockHeader* header_at(Height height) const;
  Incarnation seated(Seat seat) const;

 private:
  using Voter = std::pair<Seat, Incarnation>;
  using Place = std::tuple<Voter, Epoch, View, Height>;

  using Seats = std::bitset<limits::seats>;

  // The votes for one block in one view, from the roster of its epoch. Faulty seats' count too.
  struct Tally {
    Ballot ballot;
    Seats prepares;
    Seats commits;
    Seats intercepted_commits;
  };

  void count_vote(const Lease& sender, const Ballot& ballot, Seats Tally::*kind);
  bool is_quorum(Seats seats) const;
  void on_attestation(const Lease& sender, const BlockHeader& header);
  void check_decided(const Lease& sender, const BlockHeader& header);
  void on_commit(const Lease& sender, const Ballot& ballot);
  void on_prepare(const Lease& sender, const Ballot& ballot);
  void check_tips(const Lease& sender, const Ballot& ballot);
  bool is_passed(const Tip& tip, const Ballot& ballot) const;
  void note_contents(const Lease& sender, const PeerMessage& message);
  void on_view_change(const Lease& sender, const ViewChange& change);
  void check_link(const BlockHeader& earlier, const BlockHeader& later);
  void check_roster();

  Stage& stage_;
  std::set<PublicKey> stolen_;
  std::set<Voter> forgetful_;
  std::set<Voter> wiped_;
  std::set<Voter> forgotten_;  // wiped, never seated, and then their seat was restored
  std::set<Voter> restored_;  // until they vote again, their disks have nothing that a wipe could lose
  std::map<Height, BlockHeader> headers_;
  std::map<Epoch, Roster> rosters_;
  std::unordered_set<Digest, DigestHash> listed_;  // batches, in honest replicas' summaries
  std::map<Digest, Tips> proposed_by_faulty_;      // by block
  std::map<Digest, Block> proposed_;
  std::map<Place, Digest> prepared_;
  std::map<Digest, std::map<View, Tally>> tallies_;  // by block
  std::map<std::pair<Epoch, Height>, Ballot> decided_;
  std::map<std::pair<Voter, Epoch>, std::map<Height, View>> committed_;
  std::map<Voter, std::pair<Epoch, View>> moved_to_;
  std::set<std::pair<Epoch, View>> views_;
};

}  // namespace keelhold::sim
