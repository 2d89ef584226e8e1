#pragma once

#include "fakes/fake_process.hpp"
#include "fakes/fake_witness.hpp"
#include "fakes/memory_files.hpp"
#include "replica/replica.hpp"

namespace keelhold {

// One real Replica, in seat 1, on a disk that can lose power. The test plays its peers and its callers.
// Its witnesses keep nothing, so it knows only what its disk does.
struct LoneReplica : fakes::SevenSeats, CallerLinks {
  static constexpr Seat own_seat = 1;
  static constexpr std::array<Seat, quorum> others{0, 2, 3, 4, 5};

  LoneReplica();

  // Cuts the power, and starts another process on what is left.
  void resume(const std::optional<Identity>& as = std::nullopt, bool first_start = false);
  void settle(Duration duration = 20ms);

  // Each process gets a link the first time that it speaks.
  void deliver(const Identity& from, const PeerMessage& message);
  CallerId call(const SigningKey& key);
  void ask(CallerId caller, ToDoor message);

  // Seat 0 proposes an empty block, which `variety` sets apart from others.
  Ballot propose(Height height, Seat variety = 1);
  // The next block, with one batch of lane 0. The replica has been sent the batch.
  Block next_block(const std::vector<Request>& requests);
  // That block, once f + 1 seats have claimed it and the replica has executed it.
  void execute(const std::vector<Request>& requests);

  template <class Message>
  std::vector<Message> told_callers() const {
    std::vector<Message> found;
    for (const FromDoor& message : told) {
      if (const auto* one = std::get_if<Message>(&message)) found.push_back(*one);
    }
    return found;
  }

  void send(CallerId /*caller*/, FromDoor message) override { told.push_back(std::move(message)); }
  void close(CallerId /*caller*/) override {}
  void rest(CallerId /*caller*/, Time /*until*/) override {}

  bool shows_marks = true;  // otherwise the next process is unsure
  fakes::Scheduler scheduler;
  fakes::MemoryFiles files;
  fakes::FakePeerLinks peers;
  std::vector<FromDoor> told;
  std::optional<fakes::FakeRuntime> runtime;
  std::optional<fakes::FakeWitnessLinks> witnesses;
  std::optional<Replica> replica;
  std::map<PublicKey, PeerId> links;
  CallerId last_caller = 0;
  Tip lane_end = opening(0);
};

}  // namespace keelhold
