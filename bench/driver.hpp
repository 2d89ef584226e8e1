#pragma once

#include <list>

#include "bench/answers.hpp"
#include "bench/assignment.hpp"
#include "bench/board.hpp"
#include "bench/driver_pool.hpp"
#include "bench/fleet.hpp"
#include "bench/followers.hpp"
#include "bench/row_queue.hpp"
#include "bench/sent_log.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::bench {

// What all drivers of a run are given.
struct Setting {
  const LocalGateways& local;
  const Assignment& assignment;
  Board& board;
  const Descriptor& record;  // none if no record is kept
  bool is_impatient = false;
  GatewayId followers = 0;
  u64 hold_percent = 0;  // of the transfers go as a hold, and are captured once that is answered
};

// One part of the load. It connects its gateways, then sends each of their rows when it is due, and checks,
// counts and records the answers.
class Driver {
 public:
  Driver(const Setting& setting, std::size_t number, RowReader rows, SentLog sent_log, Handshaker& handshaker,
         std::shared_ptr<HeaderCache> headers);

  DriverPool::Job job();

 private:
  // Rows of one gateway that went out together: transfers with the same time, or any one row.
  struct Call {
    std::vector<Row> rows;
    std::size_t index = 0;  // in the fleet
    u64 first_in_log = 0;   // of the transfers under its key
    Sent first;             // of those
    u32 offset = 0;         // of the first row among them: a resend repeats the whole call
    u64 sent_us = 0;
    Time called;
    Knowledge known;
  };
  using Calls = std::list<Call>;

  struct Experience {
    bool is_started = false;
    Position journal_at_least = 0;
    SmallHistogram waits;
  };

  std::optional<Time> poll();
  Time connect();
  void on_started(std::size_t index);
  void on_more_rows();
  Time send_due();
  void gather(const Row& row, std::vector<Calls::iterator>& due);
  Expected<> send(Calls::iterator call);
  Expected<> send_transfers(Calls::iterator call, bool has_room);
  Expected<> send_again(Calls::iterator call, bool has_room);
  void send_read(Calls::iterator call, bool has_room);
  void pay(Calls::iterator call, std::span<const Sent> transfers);
  void on_paid(Calls::iterator call, const PayAnswer& answer);
  bool is_hold(const Call& call, std::size_t place) const;
  void capture(std::size_t index, Position hold);
  void on_read(Calls::iterator call, const AccountReply& reply);
  void give_up(Calls::iterator call);
  void close(Calls::iterator call, u64 now_us);
  void publish_oldest();
  void write(const RecordLine& line);
  void flush_record();
  void finish();
  void require(const Expected<>& done);

  Setting setting_;
  const Opening& opening_;
  Board& board_;
  Tally& tally_;
  Details& details_;
  const std::vector<GatewayId>& gateways_;
  std::vector<Experience> experience_;  // by index in the fleet
  SentLog sent_log_;
  LogicLoop loop_;
  Fleet fleet_;
  Followers followers_{loop_, fleet_, board_, details_.event_delays};
  std::array<u64, 2> salt_;  // of keys and references, which must be the same again in a resend
  RowReader queue_;
  Watch queue_watch_;
  std::deque<Row> rows_;
  Time last_started_;  // or when a gateway last got all its doors
  std::size_t with_all_doors_ = 0;
  RouterCounts counts_at_start_;
  Calls calls_;  // by due time
  std::size_t waiting_captures_ = 0;
  std::size_t waiting_rows_ = 0;
  u64 last_sent_us_ = 0;
  fmt::memory_buffer record_;
};

RouterCounts& operator+=(RouterCounts& total, const RouterCounts& more);

}  // namespace keelhold::bench
