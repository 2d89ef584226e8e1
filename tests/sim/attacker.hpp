#pragma once

#include <deque>

#include "sim/world.hpp"

namespace keelhold::sim {

// Takes over the replicas and vaults of up to f seats at a time, and any number of doors. It keeps every key
// that it ever stole.
class Attacker {
 public:
  explicit Attacker(World& world) : world_(world), stage_(world.stage) {}

  // False if the seat has no voting replica, or if f others are faulty. If it `lies_low`, the processes that
  // it takes go on as if they were honest.
  bool take(Seat seat, bool lies_low = false);
  // A door is trusted with nothing, so this makes no seat faulty.
  void take_doors(Seat seat);
  // Ends the doors that it holds, except that seat's. Their wardens start others.
  void give_up_doors(std::optional<Seat> except = {});
  // The attacker's own processes end. Those that it took go on as they are, until they are rebuilt.
  void withdraw();

 private:
  // What one captured process does. Each chance is in percent, and most are zero in any one attack.
  struct Tactics {
    u64 shunned_seats = 0;  // a bit each: these hear nothing, or with a twin, hear only the twin
    u64 muted_kinds = 0;    // a bit for each kind of message
    u64 mutate = 0;
    u64 delay = 0;
    u64 replay = 0;
    u64 lie = 0;
    u64 ignore_callers = 0;
    bool holds_handovers = false;
    u64 forge_batches = 0;  // a door's
  };

  struct Twin {
    MemoryFiles disk;
    std::unique_ptr<Process> process;
  };

  // The newest few of something overheard.
  template <class T>
  struct Memory {
    static constexpr std::size_t size = 64;

    void add(const T& item) {
      items.push_back(item);
      if (items.size() > size) items.pop_front();
    }

    std::deque<T> items;
  };

  Tactics draw_tactics();
  void seize(Process& process, const Tactics& tactics);
  void start_twin(const SeatMachines::Room& room, Tactics tactics);

  void send(Process& process, const Tactics& tactics, PeerId peer, PeerMessage message);
  void answer(Process& process, const Tactics& tactics, CallerId caller, FromDoor message);
  bool overhear(PeerMessage& message);
  bool overhear(const Tactics& tactics, const ToDoor& message);
  void falsify(Answer& answer);
  void resubmit(Process& process);
  void forge_batch(Process& door, PeerId peer, const Batch& honest);

  World& world_;
  Stage& stage_;
  std::map<Seat, Identity> stolen_;     // the newest of each seat
  std::vector<Identity> retired_;       // all the others
  std::map<Seat, Identity> door_keys_;  // the newest of each seat
  std::vector<std::shared_ptr<Twin>> twins_;
  Memory<PeerMessage> messages_;
  Memory<FromDoor> answers_;
  Memory<Request> requests_;
  Memory<Request> handovers_;
  CallerId last_caller_ = CallerId{1} << 48;  // far above the network's own
};

}  // namespace keelhold::sim
