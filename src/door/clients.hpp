#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/allowance.hpp"
#include "door/quotas.hpp"
#include "door/replica_directory.hpp"
#include "door/throttled_members.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// Those who are connected to a door: who each is, what it may send, whose quota it uses, and whether it has
// been told to come in or to leave.
class Clients {
 public:
  // Callers whose key several members have are charged as this one member.
  static constexpr u32 disputed_keys = ~u32{0} - 1;

  // Nothing for a gateway that is not to be served here.
  using GatewayLookup = std::function<std::optional<AdmittedGateway>(GatewayId)>;
  // Without one, a caller's messages count as a stranger's until it has named its gateway.
  using KeyLookup = std::function<std::span<const GatewayId>(const PublicKey&)>;

  struct Client {
    PublicKey key{};
    std::optional<GatewayId> gateway;  // once it has named its own
  };

  // Everything passed by reference outlives it.
  Clients(const Lease& own, const Verifier& verifier, Runtime& runtime, CallerLinks& links, Quotas& quotas,
          const ReplicaDirectory& replicas, GatewayLookup find_gateway, KeyLookup find_key);

  void add(CallerId caller, const PublicKey& key);
  void remove(CallerId caller) { callers_.erase(caller); }
  bool contains(CallerId caller) const { return callers_.contains(caller); }
  std::size_t size() const { return callers_.size(); }
  // It is connected.
  Client& at(CallerId caller) { return callers_.at(caller); }

  // From the ledger, or from f + 1 seats.
  void follow_ledger(LedgerVersion version, const Delegation& in_force);
  // For each new caller.
  void publish(const SignedAddressList& addresses) { addresses_ = addresses; }

  bool is_operator(CallerId caller) const;
  std::optional<Seat> seat_of_warden(CallerId caller) const;
  // The institution of `gateway`, if the caller has proved that gateway's key.
  std::optional<InstitutionId> institution_of(CallerId caller, GatewayId gateway) const;
  // Nothing unless the caller may send this request.
  std::optional<Payer> sender_of(CallerId caller, const Request& request) const;

  // Who pays for a caller with that key until it names its gateway. Nothing for a stranger.
  std::optional<u32> member_of(const PublicKey& key) const;
  std::optional<Payer> payer_of(CallerId caller) const;
  void charge(CallerId caller, std::size_t cost);
  void throttle(CallerId caller, const Payer& payer);
  std::vector<u32> flooders() const { return throttled_.flooding(runtime_.now()); }
  // To be asked once for each probe, before it is answered.
  bool may_answer_probe(CallerId caller);

  // Open, joining or closed. Leaving comes from drain(). False if nothing has changed.
  bool set_state(DoorState state);
  bool is_open() const { return state_ == DoorState::open; }
  DoorState state_for(CallerId caller) const;
  void greet_if_members_changed(CallerId caller);
  void drain(const Drain& drain);
  // Tells those to leave whose turn has come.
  Time poll();

 private:
  struct Caller : Client {
    bool told_to_leave = false;
    u64 members_version = 0;
    Time next_probe;
  };

  bool has_key(CallerId caller, const PublicKey& key) const;
  std::optional<Payer> admin_payer(const PublicKey& key) const;
  std::optional<Payer> payer_with(const PublicKey& key) const;
  Payer payer_of_messages(CallerId caller) const;
  void greet(CallerId caller);

  const Lease& own_;
  const Verifier& verifier_;
  Runtime& runtime_;
  CallerLinks& links_;
  Quotas& quotas_;
  const ReplicaDirectory& replicas_;
  GatewayLookup find_gateway_;
  KeyLookup find_key_;

  boost::unordered_flat_map<CallerId, Caller> callers_;
  LedgerVersion ledger_version_ = first_ledger_version;
  Delegation delegation_;
  SignedAddressList addresses_;
  ThrottledMembers throttled_;
  DoorState state_ = DoorState::joining;
  Allowance greetings_;  // that tell of new members
  bool draining_ = false;
  std::optional<Lease> successor_;
  std::vector<std::pair<Time, CallerId>> departures_;  // the next at the back
};

}  // namespace keelhold
