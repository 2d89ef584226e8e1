#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/allowance.hpp"
#include "door/institution_shares.hpp"
#include "door/intake.hpp"
#include "door/unclaimed_answers.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/links.hpp"
#include "recovery/attestations.hpp"
#include "recovery/executor.hpp"

namespace keelhold {

// A replica's face to gateways. It takes their requests into its lane, and returns each result with its
// Merkle path and the signatures of f + 1 seats.
class Door {
 public:
  Door(const Process& process, CallerLinks& links);

  void on_caller_up(CallerId caller, const PublicKey& key);
  void on_caller_down(CallerId caller) { callers_.erase(caller); }
  std::size_t caller_count() const { return callers_.size(); }

  // The institution of `gateway`, if the caller has proved that gateway's key.
  std::optional<InstitutionId> institution_of(CallerId caller, GatewayId gateway,
                                              const Executor& state) const;
  bool is_operator(CallerId caller) const;
  // Whether a reply to this caller's probe is worth a signature: it is a warden, and within its rate limit.
  bool may_sign_for(CallerId caller);

  // `state` is null while the replica has no state. A caller that has had its share is made to rest.
  void charge(CallerId caller, const ToDoor& message, const Executor* state);
  void on_submit(CallerId caller, Request request, const Executor* state);

  // Open, joining or closed. Leaving comes from drain().
  void set_state(DoorState state);
  void drain(Duration within);
  void set_members(std::vector<PublicKey> keys);
  DoorState state_for(CallerId caller) const;
  // From a request's arrival to its execution, at present.
  Duration wait() const;
  DoorReport report() const;

  // Looks in every lane's results: a request may have come through another door first.
  void on_executed(Height height, Execution& execution);
  // The state has reached `tips` in `epoch`.
  void follow(Epoch epoch, const Tips& tips);
  // The replica has skipped blocks, and with them perhaps the results that its callers await.
  void refuse_pending();

  Time take_requests();
  std::vector<SharedBatch> take_batches() { return intake_.take_batches(); }
  LaneWriter& lane() { return lane_; }
  // Returns a height whose attestations are overdue and should be asked for.
  std::optional<Height> send_answers(Attestations& attestations);
  Time poll();

 private:
  struct Caller {
    PublicKey key{};
    bool told_to_leave = false;
    u64 members_version = 0;
    std::optional<InstitutionId> institution;  // once it has named its gateway
  };

  struct Pending {
    CallerId caller = 0;
    Time since;
  };

  using Answers = std::vector<std::pair<Pending, Answer>>;

  bool try_answer(Height height, Answers& answers, Attestations& attestations);
  std::optional<Intake::Sender> sender_of(CallerId caller, const Request& request,
                                          const Executor& state) const;
  bool has_key(CallerId caller, const PublicKey& key) const;
  std::optional<Seat> seat_of_warden(CallerId caller) const;
  bool is_within_staff_quota(CallerId caller);
  void on_forged(const Digest& request);
  void greet(CallerId caller);
  void greet_if_members_changed(CallerId caller);
  Duration attestation_patience() const;

  const Process& process_;
  CallerLinks& links_;
  InstitutionShares shares_;
  LaneWriter lane_{process_.cluster, process_.identity.lease, process_.runtime};
  Intake intake_;
  DoorState state_ = DoorState::joining;
  boost::unordered_flat_map<CallerId, Caller> callers_;
  boost::unordered_flat_map<Digest, Pending, DigestHash> pending_;
  UnclaimedAnswers unclaimed_;
  DoorReport report_;
  // One request at a time is timed, as TCP times its segments.
  Digest timed_{};
  Time timed_since_;
  Duration last_wait_{};
  Time last_wait_stale_at_;
  std::map<Height, Answers> unattested_;
  Time ask_for_attestations_at_ = never;
  std::vector<PublicKey> members_;
  u64 members_version_ = 0;
  Allowance greetings_;                // that tell of new members
  std::vector<Allowance> signatures_;  // for wardens' probes, by seat
  std::map<PublicKey, Allowance> staff_quotas_;
  bool draining_ = false;
  std::vector<std::pair<Time, CallerId>> departures_;  // the next at the back
};

}  // namespace keelhold
