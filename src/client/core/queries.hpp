#pragma once

#include <map>

#include "client/core/connection_pool.hpp"
#include "client/core/page_pace.hpp"
#include "client/core/request_timeout.hpp"
#include "client/core/retry_pause.hpp"

namespace keelhold {

// A question that is answered outside execution. Its own `query` number is filled in when it is sent.
struct Query {
  // After `in_part`, the rest is asked of another door, or one could hand it out an entry at a time.
  // `examine` amends the question to that rest. So it keeps its age, and replies that are on their way count.
  enum class Finding : u8 { answered, in_part, not_here, lie };
  using Question = std::variant<Probe, WalkAccount, FindVerdict, ReadJournal, ReadPage>;

  Question question;
  // Checks a reply, which may be of any kind, and acts on it if it is good.
  std::function<Finding(const FromDoor& reply)> examine;
  // False once nobody waits for the answer.
  std::function<bool()> is_wanted;
  bool is_urgent = false;  // payments wait for it, so it goes before all that are not
};

// Puts each query to one door after another until one answers it well.
class Queries {
 public:
  Queries(const Cluster& cluster, Runtime& runtime, ConnectionPool& pool, const RequestTimeout& timeout,
          const SigningKey& key);

  u64 ask(Query query);
  void amend(u64 number, Query::Question question);
  void on_reply(DoorId door, u64 number, const FromDoor& reply);
  void on_lost(DoorId door);
  void poll(WakeTime& wake);

  // Of the oldest query that is being tried; `never` if there is none.
  Time first_sent();
  u64 retries() const { return retries_; }
  // The faulty seats may be more than f. So the only honest door may have a faulty replica.
  void on_exchange() { searched_.assign(cluster_.seats(), 0); }
  // Once at each door after an exchange: asks the replicas of f + 1 seats the oldest query, if that was first
  // sent by then.
  void ask_other_replicas(Time sent_by);

 private:
  struct Asking {
    Query query;
    u64 number = 0;
    std::optional<DoorId> door;  // while an answer is due from it
    std::optional<Seat> next_seat;  // whose door gets the next try, unless that is the first
    std::optional<Seat> source;  // of that try, unless it is the door's own replica
    Time next_try;
    u32 failures = 0;
    u32 silences = 0;  // among those
    Time first_sent = never;
    Time last_sent;
    bool is_long = false;     // so it is asked for in parts
    u64 part = 0;  // the entries that the last try asked for
    Time part_asked = never;  // first, since the last part came
    bool is_searched = false;  // other seats' replicas were asked
  };

  // Another seat's replica, which answered through a door. It is asked there until it fails once.
  struct Detour {
    Seat of_door = 0;
    std::optional<Seat> source;
    Time until;
  };

  Query::Question signed_question(Query::Question question) const;
  // Sends it if it is due. False if nobody wants it any more.
  bool tend(Asking& asking);
  void overtake(u64 first_in_line, WakeTime& wake);
  void retry_overtaken(u64 first_in_line, WakeTime& wake);
  void for_each_tried(const std::function<void(Asking&)>& act);
  RetryPause& pause_of(const Asking& asking) { return asking.query.is_urgent ? urgent_pause_ : pause_; }
  bool is_stuck(const Asking& asking) const;
  void on_progress(DoorId door, bool is_awaited, u64 entries, Asking& asking);
  void time_part(Seat seat, bool is_awaited, u64 entries, Asking& asking);
  void on_short_page(bool is_awaited, Asking& asking);
  Route route_from(std::optional<Seat> seat) const;
  void send(Asking& asking);
  void send(const Asking& asking, DoorId door, std::optional<Seat> source);
  void send_waiting(Asking& asking);
  void on_no_news(Asking& asking);
  void on_failed(Asking& asking);
  void expire(Asking& asking);
  void retry_one();

  const Cluster& cluster_;
  Runtime& runtime_;
  ConnectionPool& pool_;
  const RequestTimeout& timeout_;
  const SigningKey& key_;
  u64 last_number_ = 0;
  std::map<u64, Asking> asking_;
  std::optional<Seat> first_seat_;  // where a new query begins, unless at the primary
  std::optional<Seat> news_seat_;   // the same, for one that waits
  std::vector<DoorId> searched_;    // by seat; empty before the first exchange
  Detour detour_;
  PagePace pace_;
  RetryPause pause_;
  RetryPause urgent_pause_;
  u64 retries_ = 0;
  Time next_retry_;  // of a query that has used its tries out of turn
  u64 overtaker_ = 0;  // the number of the last query that was tried out of turn
};

}  // namespace keelhold
