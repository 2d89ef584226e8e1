#pragma once

#include "sim/caller.hpp"
#include "sim/world.hpp"

namespace keelhold::sim::national {

// Tagged reads for each door from its own site, just enough to keep it to the slots.
class Load {
 public:
  struct Sent {
    Time time;
    Site door = 0;
  };

  // Hostile seats' doors get requests only if `feeds_hostile`, and those are never timed.
  Load(World& world, SeatSet hostile, bool feeds_hostile);

  // Sends from now on, and times what it sends in that span.
  void start(Time timed_from, Time until);
  // Finds each seat's newest door.
  void follow_doors();

  // For every eleventh request that is timed.
  std::function<void(const Sent&)> on_sample;

  // An unanswered request counts with its wait so far.
  std::vector<Duration> latencies() const;
  u64 unanswered() const { return awaited_.size(); }
  u64 refused() const { return refused_; }

 private:
  struct Door {
    std::unique_ptr<Caller> caller;
    std::optional<Address> address;
    Site host = 0;
    Site probed_host = 0;
    std::vector<TagKey> tag_keys;  // for the members that it last named
  };

  struct Awaited {
    Request request;
    Time sent;
  };

  void send_next();
  void on_reply(Door& door, const Address& from, const FromDoor& message);

  World& world_;
  Stage& stage_;
  SeatSet hostile_;
  bool feeds_hostile_;
  FakeRuntime outsider_;
  std::deque<Door> doors_;
  Time timed_from_ = never;
  Time until_ = never;
  u64 sent_ = 0;
  u64 refused_ = 0;
  std::map<Digest, Awaited> awaited_;
  std::vector<Duration> latencies_;
};

}  // namespace keelhold::sim::national
