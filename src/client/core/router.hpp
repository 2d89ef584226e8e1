#pragma once

#include <bitset>
#include <list>
#include <unordered_map>

#include "client/core/door_exchange.hpp"
#include "client/core/door_trials.hpp"
#include "client/core/operation_window.hpp"
#include "client/core/queries.hpp"
#include "client/core/race.hpp"
#include "client/core/send_window.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

struct RouterCounts {
  u64 requests = 0;         // distinct
  u64 operations_sent = 0;  // counted again each time that their request is sent
  u64 queries = 0;          // distinct
  u64 query_retries = 0;
  u64 races = 0;
  u64 probes = 0;
  u64 hedges = 0;        // copies of small requests in races
  u64 trial_copies = 0;  // to doors that had not answered lately
  u64 refusals = 0;
  u64 doors_blamed = 0;  // for staying silent while another door answered
  u64 false_answers = 0;
  u64 expired_answers = 0;  // sound, but for a lease that may have ended on the way
};

// Carries any signed request to the cluster, and brings back only an answer that f + 1 seats attest. It
// finds, watches and changes doors by itself, and never gives up by itself. A request may be executed more
// than once on the way, and the answer may be to any of those executions.
//
// It takes no door's word about anything. A door loses its place when another seat does the same job better:
// in a Race, if it is late, or in DoorTrials, if it is only slow. Behind those stands DoorExchange.
class Router final : public DoorLogic {
 public:
  using OnAnswer = std::function<void(const Answer& answer)>;

  // `own_key` is the key that the connections prove. Everything passed by reference outlives the router.
  Router(Trust& trust, Runtime& runtime, DoorLinks& links, const SigningKey& own_key);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;

  // The answer has one result for each operation. The same request must not be under way already.
  // `gives_up`, if given, is asked whenever the request would go to another door. If it says so, that is the
  // end.
  void submit(Request request, OnAnswer done, std::function<bool()> gives_up = {});
  // A refused payment may wait for hours, while doors still take reads. So one request at a time, with no
  // transfer in it, may pass it. That takes no room in the window, and its answer shortens no pause.
  bool may_pass() const { return has_refused_payment() && !passing_ && !pool_.routes().empty(); }
  void submit_passing(Request request, OnAnswer done);
  bool has_refused_payment() const { return refused_payments_ > 0; }
  // The doors of f + 1 seats have refused a payment that has now waited for some seconds.
  bool are_payments_refused() const;
  // Since the last answer, doors of f + 1 seats have said that the key is not admitted. That is no proof.
  bool is_key_refused() const;
  // The newest attested header that some door will show. Only an ordered request proves that none is newer.
  void fetch_header(std::function<void(const AttestedHeader&)> done);
  // Returns the query's number.
  u64 ask(Query query);
  // Its further tries ask this instead. It keeps its age and its place in line.
  void amend(u64 query, Query::Question question);

  // A request submitted now would go out at once.
  bool has_room() const { return waiting_.empty() && can_send(); }
  // Requests are piling up on the way, so further calls had better gather and share one. Gathering begins and
  // ends only in poll(), so all that has gathered goes out together, as far as the window of operations allows.
  bool is_backed_up() const;
  std::span<const PublicKey> members() const { return pool_.members(); }
  bool has_all_doors() const { return pool_.are_all_open(); }
  // What seems to be holding up answers, for a person to read. Doors are not trusted, so it is only a hint.
  std::string_view trouble() const;
  // While an answer is being handed over: when its request was sent to the door that has answered.
  Time answer_asked_at() const { return answer_asked_at_; }
  const RouterCounts& counts() const { return counts_; }

  void on_door_up(DoorId door, const PublicKey& key) override { pool_.on_up(door, key); }
  void on_door_down(DoorId door) override { pool_.on_down(door); }
  void on_door_message(DoorId door, FromDoor message) override;
  Time poll() override;

 private:
  struct PendingRequest {
    ToDoor submit;
    Digest digest{};
    std::size_t operations = 0;
    OnAnswer done;
    std::function<bool()> gives_up;
    Time overdue_at;             // never changes
    std::optional<Route> route;  // while in flight
    DoorId former_door = 0;      // which may still have it
    bool is_stopgap = false;     // it went to a demoted door, for want of a better one
    bool was_refused = false;
    std::bitset<limits::seats> refused_by;  // of a payment: the seats whose doors did, a copy too
    std::optional<Time> first_sent;
    Time last_sent;
    Duration allowance{};  // what it may take beyond a small request, for itself and those ahead of it
    // Doors that each hold it and then give it back share one timeout.
    Time held_since;  // while in flight
    Duration held{};  // while it waits
  };
  using Requests = std::list<PendingRequest>;

  static bool is_small(const PendingRequest& request);
  bool can_send() const;
  Duration prompt_time() const;
  Time queues_from(const PendingRequest& request) const;
  Time gathers_until() const;
  Duration large_excuse(const PendingRequest& request) const;
  Requests::iterator enqueue(Request request, OnAnswer done);
  void on_answer(DoorId door, Answer answer);
  void on_refusal(DoorId door, const Refusal& refusal);
  void keep_doors_that_hold_requests();
  void exchange_if_stuck(WakeTime& wake);
  void measure(const PendingRequest& request, DoorId door);
  void finish(Requests::iterator request, const Answer& answer);

  Route target() const;
  void send_waiting();
  void launch(Requests::iterator waiting);
  void drop(Requests::iterator waiting);
  void send(const PendingRequest& request, DoorId door);
  void take_back(Requests::iterator request);
  void take_back_all(DoorId door);
  void take_back_lost();

  void start_race_if_late(WakeTime& wake);
  void run_race(WakeTime& wake);
  void ask_for_wait(Race::Leg& leg);
  void send_copy(Race::Leg& leg);
  void on_told_wait(DoorId door, const DoorStanding& standing);
  void on_race_answer(Race::Leg* leg);
  void leave_lost_race();
  void end_race();

  Trust& trust_;
  Runtime& runtime_;
  const SigningKey& own_key_;
  ConnectionPool pool_;
  SendWindow window_;
  OperationWindow operation_window_;
  RequestTimeout timeout_;
  DoorTrials trials_;
  DoorExchange exchange_;
  Queries queries_;
  Duration overdue_after_;
  Time dropped_overdue_at_ = never;  // passes to the next request, so giving up does not put off an exchange
  Requests waiting_;
  Requests in_flight_;  // in the order in which they were sent
  std::size_t operations_in_flight_ = 0;
  std::unordered_map<Digest, Requests::iterator, DigestHash> requests_;
  std::size_t refused_payments_ = 0;  // that are still unanswered
  std::optional<Requests::iterator> passing_;
  std::optional<Race> race_;  // one at a time
  bool is_gathering_ = false;
  Time all_were_late_at_;
  Time answer_asked_at_;
  Duration quickest_answer_ = 5s;
  Duration last_large_answer_{};
  std::optional<RefusalReason> last_refusal_;
  std::bitset<limits::seats> key_refused_by_;
  RouterCounts counts_;
};

}  // namespace keelhold
