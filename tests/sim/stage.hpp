#pragma once

#include <map>

#include "base/nested_variant.hpp"
#include "fakes/fake_network.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "protocol/clock_messages.hpp"
#include "sim/agreement_watch.hpp"
#include "sim/succession_watch.hpp"

namespace keelhold::sim {

using namespace fakes;

// A machine, as the network sees it.
using Site = u32;

inline constexpr Site sites_per_seat = 100;
inline constexpr Site first_outside_site = 10'000;

constexpr Site site_of(Seat seat, u32 host) {
  return seat * sites_per_seat + host;
}
constexpr Site warden_site(Seat seat) {
  return site_of(seat, sites_per_seat - 1);
}
constexpr Seat seat_of(Site site) {
  return static_cast<Seat>(site / sites_per_seat);
}

template <class Kind>
bool is(const PeerMessage& message) {
  return as<Kind>(message) != nullptr;
}

// A small number that differs from kind to kind.
std::size_t kind_of(const PeerMessage& message);

using Counts = std::map<std::string, u64, std::less<>>;

enum class Verbosity : u8 { quiet, logs, messages };

// KEELHOLD_LOG=1 asks for logs, and 2 for messages.
Verbosity verbosity_from_environment();

// What every simulated thing shares: time, the network, the log, and the first broken promise.
class Stage {
 public:
  using Cut = std::function<bool(Site from, Site to)>;

  Stage(u64 seed, const ClusterShape& shape, Verbosity verbosity);

  Scheduler scheduler;
  TestCluster keys;
  FakeNetwork network;
  AgreementWatch watch;
  SuccessionWatch succession{*this};
  RuntimeOptions job_times;
  // Sees every message between peers, after the watch.
  std::function<void(const FakeNode& from, const PeerMessage&)> on_send;
  // Sees each disk that was ever leased, just before an agent wipes it.
  std::function<void(const Lease& last, const MemoryFiles&)> on_wipe;
  // By seat: takes what another seat's warden sends to this seat's.
  std::map<Seat, std::function<void(Seat from, const PublicKey& key, const ClockMessage&)>> wardens;
  // By seat: its store has no room before then, whichever vault offers.
  std::map<Seat, Time> stores_full_until;

  const Cluster& cluster() const { return keys.cluster(); }
  Random& random() { return scheduler.random(); }
  Time now() const { return scheduler.now(); }
  // By the newest header that honest replicas have attested.
  u64 journal_size() const { return watch.newest() != nullptr ? watch.newest()->journal_size : 0; }

  // The edges are where a clock does harm.
  Duration draw_skew(Duration most) { return random().one_of({-most, most, random().between(-most, most)}); }
  RuntimeOptions runtime_options(std::string name, Duration skew);

  // Nothing passes where any cut says so.
  u64 add_cut(Cut cut);
  void remove_cut(u64 cut) { cuts_.erase(cut); }
  void remove_cuts() { cuts_.clear(); }
  bool reaches(Site from, Site to) const;

  // False if `limit` passed, or a promise was broken, first.
  bool run_until(const std::function<bool()>& done, Duration limit);
  void run_for(Duration duration);

  void count(std::string_view what, u64 times = 1);
  const Counts& counts() const { return counts_; }

  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) {
    if (verbosity_ != Verbosity::quiet) print("sim", fmt::format(format, std::forward<Args>(args)...));
  }

  template <class... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    if (failure_) return;
    failure_ = fmt::format(format, std::forward<Args>(args)...);
    note("FAILED: {}", *failure_);
  }

  const std::optional<std::string>& failure() const { return failure_; }

  // The processes of this host, and no others, may outlive their leases by as much.
  void note_clock_behind(Site host, Duration lag) { host_lags_[host] = std::max(host_lags_[host], lag); }

 private:
  void print(std::string_view who, std::string_view line) const;

  std::map<Site, Duration> host_lags_;
  Verbosity verbosity_;
  std::map<u64, Cut> cuts_;
  u64 last_cut_ = 0;
  Counts counts_;
  std::optional<std::string> failure_;
};

// Such as "replica 2.5": incarnation 5 of seat 2.
std::string name_of(const Lease& lease);

}  // namespace keelhold::sim
