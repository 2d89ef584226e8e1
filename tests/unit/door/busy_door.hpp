#pragma once

#include "unit/door/lone_door.hpp"

namespace keelhold {

// One real door in front of a model of a cluster in which work takes time. Elsewhere in virtual time it takes
// none, so no flood could delay anybody. The model is one queue, with a quarter of the capacity of a cluster
// that settles 120,000 single transfers a second, or 1,000,000 in batches. Reading from callers uses it too.
class BusyDoor : public LoneDoor {
 public:
  static constexpr GatewayId members = 40;
  static constexpr GatewayId gateways_per_member = 150;

  struct Tally {
    u64 sent = 0;
    u64 settled = 0;  // operations
    std::vector<Duration> latencies;
    Time last_answer;

    Duration p99() const;
  };

  BusyDoor();

  static GatewayId gateway_of(GatewayId member, u64 index) {
    return static_cast<GatewayId>(member * gateways_per_member + index % gateways_per_member);
  }

  // Tags of zeros stand for true ones.
  GatewayRequest transfers(GatewayId gateway, std::size_t count);
  // Sends it again whenever it is refused, as late as the door asks.
  void submit(const GatewayRequest& request, Tally& tally, std::function<void()> on_answer = {});
  // Lost if the connection's buffers are full.
  void send_raw(GatewayId gateway, ToDoor message);
  Duration wait_told_to(GatewayId gateway);
  void reconnect(GatewayId gateway);
  // At random moments from now on, at that mean rate.
  void repeat(u64 per_second, Duration length, const std::function<void()>& action);
  // Single transfers from the members from `first` on, of which a few are far busier than the rest.
  void spread_load(u64 per_second, Duration length, Tally& tally, GatewayId first = 1);

  void send(std::span<const PeerId> peers, const PeerMessage& message) override;
  void send(CallerId caller, FromDoor message) override;
  void rest(CallerId caller, Time until) override;

  Duration round_trip = 6ms;
  std::vector<Refusal> refusals;
  u64 messages_read = 0;

 private:
  struct Connection {
    std::deque<ToDoor> unread;
    Time throttled_until;
  };

  struct Awaited {
    GatewayRequest request;
    Time since;
    Tally* tally = nullptr;
    std::function<void()> on_answer;
  };

  CallerId connection_of(GatewayId gateway);
  void read(CallerId caller);
  void work(Duration duration);
  void order(const SharedBatch& batch);

  std::vector<Identity> signers_;
  std::map<GatewayId, CallerId> callers_;
  std::map<CallerId, Connection> connections_;
  boost::unordered_flat_map<Digest, Awaited, DigestHash> awaited_;
  Time busy_until_;
  std::optional<Duration> told_wait_;
};

}  // namespace keelhold
