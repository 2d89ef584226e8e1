#pragma once

#include <map>

#include "base/runtime.hpp"
#include "protocol/links.hpp"
#include "protocol/verifier.hpp"
#include "protocol/witness_messages.hpp"
#include "witness/copy_files.hpp"

namespace keelhold {

// A witness's connections. Sending never blocks, and no event follows close().
class WitnessCallers {
 public:
  virtual ~WitnessCallers() = default;

  virtual void send(CallerId caller, const FromWitness& message) = 0;
  virtual void close(CallerId caller) = 0;
};

// Keeps copies of the votes of its seat's replicas, without any I/O. The real process and the simulator both
// run this. See spec/witnesses.pml.
//
// Invariants:
// - It says that a piece is stored only once that is synced where a restart would find it, and takes a delta
//   only on the piece that it names.
// - It shows a copy only to the voter that wrote it, and only when no earlier connection can still write.
// - It shows a mark only on a copy that a sure process has written to since this witness started.
// - A bay has one copy and one connection, and its copy gives way only to a later incarnation's. So a hostile
//   replica can harm no copy but its own, and can take no more than one copy's memory and disk.
class Witness {
 public:
  // Fails if a file is unreadable, since "no copy" must mean that there is none. Everything passed by
  // reference outlives the witness.
  static Expected<std::unique_ptr<Witness>> open(const Cluster& cluster, Seat seat, Runtime& runtime,
                                                 Files& files, WitnessCallers& callers);

  // The caller has proved `key`, which may be anybody's.
  void on_caller_up(CallerId caller, const PublicKey& key, const WitnessHello& hello);
  void on_caller_down(CallerId caller);
  void on_store(CallerId caller, StorePiece message);

  // Called after every run of events and finished jobs, and no later than the time that it returns.
  Time poll();

  // Hangs up on each replica whose files are gone, so that it writes them again even if it has no vote to
  // save. It blocks.
  void check_files();

  WitnessReport report() const;

 private:
  struct Session {
    CallerId caller = 0;
    bool is_shown = false;
    std::optional<u64> stored;  // the serial of its last piece
  };

  struct Slot {
    std::shared_ptr<CopyFiles> files;
    std::optional<CopyOwner> owner;  // who was last admitted
    std::vector<Bytes> pieces;       // that voter's, as they are synced
    bool is_marked = false;          // see ShownCopy. It is never stored
    std::optional<Session> session;
    bool is_writing = false;
  };

  Witness(const Cluster& cluster, Seat seat, Runtime& runtime, Files& files, WitnessCallers& callers)
      : cluster_(cluster), seat_(seat), runtime_(runtime), files_(files), callers_(callers) {}

  Slot* slot_for(const CopyOwner& owner);
  Slot* slot_of(CallerId caller);
  void hang_up(Slot& slot);
  void on_written(Slot& slot, CallerId caller, const VoterId& voter, StorePiece message,
                  const Expected<>& outcome);

  const Cluster& cluster_;
  const Seat seat_;
  Runtime& runtime_;
  Files& files_;
  WitnessCallers& callers_;
  Verifier verifier_{cluster_};
  std::map<std::size_t, Slot> slots_;  // never erased
  std::string last_failure_;
  Time failure_forgotten_;
};

// Whether the hello has a genuine lease for that key, of one of the seat's replicas. It may have ended.
bool is_replica_of(Verifier& verifier, Seat seat, const PublicKey& key, const WitnessHello& hello);

// Writes the empty copy of the seat's first incarnation, once, before anything runs.
Expected<> format_founding_copy(const Cluster& cluster, Seat seat, Files& files,
                                Incarnation incarnation = first_incarnation);

struct FoundCopy {
  CopyOwner owner;
  std::vector<Bytes> pieces;
};

// Changes nothing, and leaves out what is damaged or unreadable.
Expected<std::vector<FoundCopy>> find_copies(const Cluster& cluster, Seat seat, Files& files);
// As a witness on these files would report them.
Expected<std::vector<CopyOwner>> find_copy_owners(const Cluster& cluster, Seat seat, Files& files);

}  // namespace keelhold
