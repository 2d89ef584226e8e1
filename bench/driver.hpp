#pragma once

#include <list>

#include "bench/answers.hpp"
#include "bench/assignment.hpp"
#include "bench/board.hpp"
#include "bench/fleet.hpp"
#include "bench/row_queue.hpp"
#include "bench/sent_log.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::bench {

// What all drivers of a run are given.
struct Setting {
  const LocalGateways& local;
  const Assignment& assignment;
  TransferId first_id = 0;
  Board& board;
  const Descriptor& record;  // none if no record is kept
  bool is_impatient = false;
};

// One thread of the load. It connects its gateways, then sends each of their rows when it is due, and checks,
// counts and records the answers.
class Driver {
 public:
  Driver(const Setting& setting, std::size_t number, RowReader rows, SentLog sent_log, Handshaker& handshaker,
         std::shared_ptr<HeaderCache> headers);

  void run();

 private:
  // Rows of one gateway that went out together: transfers with the same time, or any one row.
  struct Call {
    std::vector<Row> rows;
    std::size_t index = 0;  // in the fleet
    TransferId first_id = 0;
    u64 first_in_log = 0;
    u64 sent_us = 0;
    Knowledge known;
  };
  using Calls = std::list<Call>;

  struct Experience {
    Position journal_at_least = 0;
    Histogram waits;
  };

  Time poll();
  Time connect();
  void on_started(std::size_t index, const BlockHeader& header);
  void on_more_rows();
  Time send_due();
  void gather(const Row& row, std::vector<Calls::iterator>& due);
  Expected<> send(Calls::iterator call);
  Expected<> send_transfers(Calls::iterator call, bool has_room);
  Expected<> send_again(Calls::iterator call, bool has_room);
  Expected<> send_read(Calls::iterator call, bool has_room);
  void on_transfers(Calls::iterator call, std::span<const TransferReply> replies);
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
  RowReader queue_;
  Watch queue_watch_;
  std::deque<Row> rows_;
  Time last_started_;
  RouterCounts counts_at_start_;
  Calls calls_;  // by due time
  std::size_t waiting_rows_ = 0;
  u64 last_sent_us_ = 0;
  fmt::memory_buffer record_;
};

RouterCounts& operator+=(RouterCounts& total, const RouterCounts& more);

}  // namespace keelhold::bench
