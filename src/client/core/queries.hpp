#pragma once

#include <map>

#include "client/core/door_turns.hpp"
#include "client/core/page_pace.hpp"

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
  Queries(const Cluster& cluster, Runtime& runtime, ConnectionPool& pool, DoorTurns& turns,
          const SigningKey& key)
      : cluster_(cluster), runtime_(runtime), pool_(pool), turns_(turns), key_(key) {}

  u64 ask(Query query);
  void amend(u64 number, Query::Question question);
  void on_reply(DoorId door, u64 number, const FromDoor& reply);
  // Requests have shown the whole cluster to be slow. For a while, no query is tried again sooner than this.
  void slow_down(Duration retry_gap);
  void on_lost(DoorId door);
  void poll(WakeTime& wake);

  // Of the oldest query that is being tried; `never` if there is none.
  Time first_sent();
  // Gives the door whose turn it is the oldest query, if that was first sent by then.
  // The door's own replica may be faulty, so those of f more seats are asked through it as well.
  void hand_over(DoorId door, Time sent_by);

 private:
  struct Asking {
    Query query;
    std::optional<DoorId> door;  // while an answer is due from it
    std::optional<Seat> source;  // of that try, unless it is the door's own replica
    Time next_try;
    u32 failures = 0;
    u32 silences = 0;  // among those
    Time first_sent = never;
    Time last_sent;
    bool is_long = false;     // so it is asked for in parts
    Time part_asked = never;  // first, since the last part came
    u64 turn = 0;             // the last whose door was given it
  };

  // Another seat's replica, which answered through a door in its turn. It is asked there until it fails once.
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
  void adapt_retry_gap(const Asking& answered);
  void time_part(DoorId door, u64 entries, Asking& asking);
  void on_short_page(DoorId door, bool is_awaited, Asking& asking);
  DoorId door_after(std::optional<DoorId> door) const;
  void send(Asking& asking);
  void send(const Asking& asking, DoorId door, std::optional<Seat> source);
  void send_waiting(Asking& asking);
  void on_no_news(Asking& asking);
  void on_failed(Asking& asking);
  void expire(Asking& asking);
  void retry_at_once();

  const Cluster& cluster_;
  Runtime& runtime_;
  ConnectionPool& pool_;
  DoorTurns& turns_;
  const SigningKey& key_;
  u64 last_number_ = 0;
  std::map<u64, Asking> asking_;
  std::optional<DoorId> last_to_fail_;
  std::optional<DoorId> last_without_news_;  // the same, for queries that wait
  Detour detour_;
  PagePace pace_;
  Time last_turn_;
  Duration retry_gap_{};  // the least between two tries of a query
  Time retry_gap_until_;
  Time next_retry_;  // of a query that has used its tries out of turn
  u64 overtaker_ = 0;  // the number of the last query that was tried out of turn
};

}  // namespace keelhold
