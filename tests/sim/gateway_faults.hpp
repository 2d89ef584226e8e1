#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// A careless member, whose gateway follows the honest ones. It runs that gateway on two machines at once,
// sends a key to either, and loses, copies, restores and damages their outboxes. It restores a machine with
// its memory. It runs `bench` while payments wait, and releases or discards what is then held. All its
// payments are equal, so only their origin tells them apart. No key may be paid twice, be paid and discarded,
// or be told another's outcome.
class GatewayFaults {
 public:
  // Does nothing unless the plan asks for it.
  explicit GatewayFaults(World& world);
  GatewayFaults(const GatewayFaults&) = delete;
  ~GatewayFaults();

  // After the storm one machine is given a good outbox, and must then get a verdict on a new payment.
  bool has_healed() const { return has_healed_; }
  // Also enters into the world's record what was sent, so that the other checks can explain the journal.
  Expected<> check(std::span<const JournalEntry> journal);

 private:
  using Key = u64;

  struct Disk {
    TransferId next_id = 1;
    OutboxState state;
    std::map<TransferId, Transfer> transfers;
    std::map<Key, Transfer> keys;
    std::map<TransferId, Origin> origins;
    bool is_damaged = false;
    bool is_bench = false;  // which keeps nothing
  };

  struct Taken {
    Key key = 0;
    SentTransfer sent;
  };

  class Process;

  struct Machine {
    Disk disk;
    Disk bench;
    std::unique_ptr<Process> process;
  };

  void write(Disk& disk, u64 writer, Key key, const Transfer& transfer);
  void act_later();
  void strike(Machine& machine);
  void start(Machine& machine);
  void run_bench(Machine& machine);
  void try_an_outbox_that_paid(Machine& machine);
  void heal();

  World& world_;
  Random& random_;
  GatewayId id_;
  std::array<Machine, 2> machines_;
  std::vector<Disk> backups_{Disk{}};
  Key next_key_ = 0;
  TransferId highest_id_ = 0;  // that was saved
  // Each process's outbox as of its last payment, newest first. One of them has every payment of the
  // ledger's.
  std::deque<std::pair<u64, Disk>> paying_outboxes_;
  u64 writers_ = 0;                 // numbers those processes
  std::size_t outboxes_tried_ = 0;  // since the last payment was saved
  std::optional<Key> last_key_;     // the one that shows that it has healed
  std::map<std::pair<Origin, TransferId>, Taken> taken_;
  std::vector<std::pair<Key, TransferReply>> told_;
  bool has_healed_ = true;
};

}  // namespace keelhold::sim
