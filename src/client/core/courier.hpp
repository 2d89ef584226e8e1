#pragma once

#include <list>
#include <unordered_map>

#include "client/core/door_race.hpp"
#include "client/core/door_watch.hpp"
#include "client/core/hedge.hpp"
#include "client/core/queries.hpp"
#include "client/core/send_window.hpp"

namespace keelhold {

struct CourierCounts {
  u64 requests = 0;         // distinct, samples too
  u64 operations_sent = 0;  // counted again each time that their request is sent
  u64 samples = 0;
  u64 hedges = 0;  // copies sent
  u64 probes = 0;  // about late answers
  u64 refusals = 0;
  u64 doors_blamed = 0;  // for being late while blocks advanced
  u64 false_answers = 0;
  u64 expired_answers = 0;  // sound, but for a lease that may have ended on the way
};

// Carries any signed request to the cluster, and brings back only an answer that f + 1 seats attest. It
// finds, watches and changes doors by itself, and never gives up. A request may be executed more than once on
// the way, and the answer may be to any of those executions.
class Courier final : public DoorLogic {
 public:
  using OnAnswer = std::function<void(const Answer& answer)>;

  // `own_key` is the key that the connections prove. `make_sample`, if given, makes a fresh request that
  // changes nothing, with which doors can be compared. Everything passed by reference outlives the courier.
  Courier(Trust& trust, Runtime& runtime, DoorLinks& links, const SigningKey& own_key,
          std::function<Request()> make_sample = {});
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;

  // The answer has one result for each operation. The same request must not be under way already.
  void submit(Request request, OnAnswer done);
  // The newest attested header that some door will show. Only an ordered request proves that none is newer.
  void fetch_header(std::function<void(const AttestedHeader&)> done);
  void ask(Query query);

  // A request submitted now would go out at once.
  bool has_room() const { return waiting_.empty() && doors_.first() && window_.allows(in_flight_.size()); }
  // Requests are piling up on the way, so that one more would only wait behind them.
  bool is_backed_up() const;
  std::span<const PublicKey> members() const { return doors_.members(); }
  bool has_all_doors() const { return doors_.are_all_open(); }
  // What seems to be holding up answers, for a person to read. Doors are not trusted, so it is only a hint.
  std::string_view trouble() const;
  const CourierCounts& counts() const { return counts_; }

  void on_door_up(DoorId door, const PublicKey& key) override { doors_.on_up(door, key); }
  void on_door_down(DoorId door) override { doors_.on_down(door); }
  void on_door_message(DoorId door, FromDoor message) override;
  Time poll() override;

 private:
  struct Errand {
    ToDoor submit;
    Digest digest{};
    std::size_t operations = 0;
    OnAnswer done;
    std::optional<DoorId> door;  // while in flight
    std::optional<Time> first_sent;
    Time last_sent;
    u32 times_late = 0;
  };
  using Errands = std::list<Errand>;

  struct Inquiry {
    Digest request{};
    DoorWatch watch;
    u64 probe = 0;
    DoorId probed = 0;
    // The last witness that was of no help. It may collude with the late door.
    std::optional<DoorId> passed_over;
  };

  void on_answer(DoorId door, Answer answer);
  void on_refusal(DoorId door, const Refusal& refusal);
  void on_standing(DoorId door, const DoorStanding& standing);
  void reject(DoorId door, const Answer& answer, Time asked);
  void finish(Errands::iterator errand, DoorId door, const Answer& answer);

  void send_waiting();
  void send(const Errand& errand, DoorId door);
  void start_race(const Errand& errand);
  Digest send_sample(DoorId door);
  void take_back(Errands::iterator errand);
  void take_back_all(DoorId door);
  void take_back_lost();
  void take_back_from_shunned();
  void hedge(const Errand& oldest, WakeTime& wake);
  void act_on(const Hedge::Verdict& verdict);
  void watch_oldest(WakeTime& wake);
  void inquire(const Errand& late, DoorWatch::Step step);
  std::optional<DoorId> witness() const;
  void blame(DoorId door);
  Duration patience() const { return patience_.bound(doors_.quickest_greeting()); }
  Duration hedge_bound(const Errand& errand) const;

  Trust& trust_;
  Runtime& runtime_;
  DoorLinks& links_;
  const SigningKey& own_key_;
  std::function<Request()> make_sample_;
  Doors doors_;
  Patience patience_;
  DoorRace race_;
  Hedge hedge_;
  SendWindow window_;
  Queries queries_;
  Errands waiting_;
  Errands in_flight_;  // in the order in which they were sent
  std::unordered_map<Digest, Errands::iterator, DigestHash> errands_;
  std::optional<Inquiry> inquiry_;  // about in_flight_.front()
  std::optional<RefusalReason> last_refusal_;
  CourierCounts counts_;
};

}  // namespace keelhold
