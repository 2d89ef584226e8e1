#pragma once

#include <deque>
#include <map>

#include "base/allowance.hpp"
#include "base/runtime.hpp"
#include "protocol/limits.hpp"
#include "protocol/verifier.hpp"
#include "warden/links.hpp"
#include "warden/status.hpp"

namespace keelhold {

// Compares a warden's clock with the other wardens'.
//
// A warden whose clock is ahead would sign leases that come alive later, and one whose clock is behind would
// believe keys whose leases have ended. So it signs, believes and wipes nothing unless the rest of a quorum
// agree with its clock. Any will do, so wardens that are down or lie stop nothing. With f, the hostile ones
// alone could confirm a wrong clock.
//
// The same wardens make sure that its leases tell of every replaced warden. Each answers with the list of
// wardens that it has saved, and counts only if this warden's leases carry that news. So once a quorum has
// saved a replacement, no lease is signed without it.
//
// They also say where their replica hosts are. So whoever gets a lease can be told where a quorum of seats
// is, even if no address in the genesis file is still in use. And they hand each other the newest list of
// addresses.
class ClockCheck {
 public:
  // How long a reading counts, from when it was asked for. The warden's time only goes forwards, so a step of
  // its clock by more than this voids every reading at once.
  static constexpr Duration reading_lifetime = 2s;
  // How long a warden answers with a saved list, from when its agents were asked to record it. A warden that
  // was replaced while it was cut off may run on, and would otherwise confirm leases without the news for
  // ever.
  static constexpr Duration saved_list_lifetime = 30s;
  // Two clocks that are each within the skew.
  static constexpr Duration tolerance = 2 * limits::clock_skew;
  // How far a clock can be from true time, and still be confirmed by one that is within the skew.
  static constexpr Duration error_max = limits::clock_skew + tolerance + reading_lifetime;

  // `verifier` says who the wardens are, and learns of new ones from their readings. `carried` is the list
  // that goes into this warden's leases, and may change.
  ClockCheck(Verifier& verifier, const SignedWardenList& carried, Seat seat, Runtime& runtime,
             WardenLinks& links);

  // From whoever has proved `key`, on a link to or from the warden of seat `from`.
  void on_message(Seat from, const PublicKey& key, const ClockMessage& message);
  // Most of its agents still obeyed this warden at `obeyed_at`, or later. Without a recent call, its readings
  // are provisional.
  void on_saved(const SignedWardenList& wardens, Time obeyed_at);
  // This seat's replica hosts that the genesis file does not name, the most important first.
  void set_added_hosts(std::vector<HostAddresses> hosts);
  // Asks again when that is due. Returns when it next will be.
  Time poll();

  // `now` is what the warden's clock has just shown.
  bool confirms(Time now) const;
  // The rest of a quorum have saved this warden's appointment.
  bool is_announced(Time now) const;
  // Of every seat, as its present warden last said.
  std::vector<AddedHost> added_hosts() const;
  const SignedAddressList& addresses() const { return addresses_; }
  // False if the list claims to be newer, and is not authentic.
  bool learn(const SignedAddressList& addresses) { return keelhold::learn(cluster_, addresses_, addresses); }

  void describe(WardenStatus& status) const;

 private:
  struct Query {
    u64 nonce = 0;
    Time asked;
  };

  // The other clock was read at some moment between `asked` and `answered` by this one.
  struct Reading {
    PublicKey key{};
    Time asked;
    Time answered;
    Time time;
    WardenList saved;

    bool agrees() const { return time >= asked - tolerance && time <= answered + tolerance; }
    // Of this warden's clock over the other: the least that fits.
    Duration lead() const { return std::clamp(time, asked, answered) - time; }
  };

  struct Peer {
    std::optional<Reading> reading;
    Time next_reply;
    std::vector<HostAddresses> added_hosts;
    Time hosts_changed;
  };

  void on_query(Seat from, const PublicKey& key, const ClockQuery& query);
  void on_reading(Seat from, const PublicKey& key, const ClockReading& reading);
  // Null unless the seat's present warden has given one lately.
  const Reading* reading_of(Seat seat, Time now) const;
  bool confirms(const Reading* reading) const;
  std::optional<Duration> lead(Time now) const;

  Verifier& verifier_;
  const Cluster& cluster_;
  Seat seat_;
  Runtime& runtime_;
  WardenLinks& links_;
  const SignedWardenList& carried_;
  std::optional<SignedWardenList> saved_;
  Time saved_counts_until_;
  SignedAddressList addresses_ = cluster_.addresses();
  std::vector<Peer> peers_;    // by seat
  std::deque<Query> queries_;  // those whose readings would still count, oldest first
  // For checking the lists in readings, by the sender's key. Only wardens' keys get a link.
  std::map<PublicKey, Allowance> list_checks_;
  Time last_confirmed_;  // or else when the warden started
};

// Such as "3600 s ahead of".
std::string describe_lead(Duration lead);

}  // namespace keelhold
