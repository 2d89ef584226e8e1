#pragma once

#include "storage/log.hpp"
#include "storage/log_gap.hpp"
#include "sync/catch_up.hpp"

namespace keelhold {

// Executes a replica's own logged blocks again, when its state has fallen behind its log because a checkpoint
// or an earlier block was damaged. Any one peer can fill a gap. Peers may lack the rest: this replica may
// have been the first to execute it.
class LogReplay {
 public:
  LogReplay(const Process& process, const ReplicaPeers& peers, Log& log, CatchUp& catch_up)
      : runtime_(process.runtime),
        seats_(process.cluster.seats()),
        peers_(peers),
        log_(log),
        catch_up_(catch_up) {}

  // Offers the block after `executed`, and reads its batches. The log had once reached `logged`.
  void poll(const BlockChain& executed, const BlockChain& logged, std::span<const OrderingRecord> votes = {});
  bool is_reading() const { return reading_; }
  void on_blocks(Seat from, const std::vector<Block>& blocks);
  SharedBatch find(const Tip& tip) const;

 private:
  void fill_gap(const BlockChain& executed, const BlockChain& logged, std::span<const OrderingRecord> votes);
  void offer_locked_blocks(std::span<const OrderingRecord> votes);

  Runtime& runtime_;
  Seat seats_;
  const ReplicaPeers& peers_;
  Log& log_;
  CatchUp& catch_up_;
  ExecutedBlock read_;
  bool reading_ = false;
  Height tried_;
  Time retry_at_;
  std::optional<LogGap> gap_;
  Time ask_at_;
};

}  // namespace keelhold
