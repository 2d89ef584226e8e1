#pragma once

#include <list>

#include "bench/answers.hpp"
#include "bench/board.hpp"
#include "bench/fleet.hpp"
#include "bench/sent_log.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::bench {

// What all drivers of a run are given.
struct Setting {
  const LocalGateways& local;
  GatewayId gateways = 0;
  TransferId first_id = 0;
  Board& board;
  const Descriptor& record;  // none if no record is kept
  bool is_impatient = false;
  Part part;
};

// One thread of the load. Driver d of n, counted over all parts, has gateways d, d + n, ...: it connects
// them, then reads their rows from a pipe, sends each when it is due, and checks, counts and records the
// answers.
class Driver {
 public:
  Driver(const Setting& setting, std::size_t number, Descriptor rows, SentLog sent_log,
         Handshaker& handshaker, std::shared_ptr<HeaderCache> headers);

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
  void read_rows();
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
  std::size_t number_;
  std::size_t drivers_;
  std::vector<Experience> experience_;  // by index in the fleet
  SentLog sent_log_;
  LogicLoop loop_;
  Fleet fleet_;
  Descriptor pipe_;
  Watch pipe_watch_;
  Bytes partial_row_;
  std::deque<Row> rows_;
  bool has_all_rows_ = false;
  Time last_started_;
  RouterCounts counts_at_start_;
  Calls calls_;  // by due time
  std::size_t waiting_rows_ = 0;
  u64 last_sent_us_ = 0;
  fmt::memory_buffer record_;
};

RouterCounts& operator+=(RouterCounts& total, const RouterCounts& more);

}  // namespace keelhold::bench
