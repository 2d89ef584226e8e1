#include "sim/stage.hpp"

#include "sim/describe.hpp"

namespace keelhold::sim {

Verbosity verbosity_from_environment() {
  // Shows a scenario's log, and at 2 its messages. Off, because that is long; turn it on when a scenario
  // fails. No gain was measured. See journal/simulator.md.
  const char* level = std::getenv("KEELHOLD_LOG");
  return level == nullptr                 ? Verbosity::quiet
         : level == std::string_view("2") ? Verbosity::messages
                                          : Verbosity::logs;
}

Stage::Stage(u64 seed, const ClusterShape& shape, Verbosity verbosity)
    : scheduler(seed), keys(shape), network(scheduler, keys.cluster()), watch(*this), verbosity_(verbosity) {
  network.can_reach = [this](const FakeNode& from, const FakeNode& to) {
    return reaches(from.site(), to.site());
  };
  network.reads_at_any_pace = [this](const FakeNode& reader) { return watch.is_stolen(reader.lease()); };
  network.on_peer_send = [this](const FakeNode& from, const PeerMessage& message) {
    if (verbosity_ == Verbosity::messages) print(name_of(from.lease()), "sends " + describe(message));
    const auto lag = host_lags_.find(from.site());
    watch.on_send(from.lease(), message, lag != host_lags_.end() ? lag->second : Duration{});
    if (on_send) on_send(from, message);
  };
  if (verbosity_ != Verbosity::messages) return;
  network.on_door_send = [this](const FakeNode& door, const FromDoor& message) {
    print(name_of(door.lease()), "answers " + describe(message));
  };
  network.on_caller_send = [this](const FakeNode& caller, const FakeNode& door, const ToDoor& message) {
    print(fmt::format("site {}", caller.site()),
          fmt::format("asks {} {}", name_of(door.lease()), describe(message)));
  };
}

RuntimeOptions Stage::runtime_options(std::string name, Duration skew) {
  RuntimeOptions options = job_times;
  options.skew = skew;
  if (verbosity_ != Verbosity::quiet) {
    options.log = [this, name = std::move(name)](Severity, std::string_view line) { print(name, line); };
  }
  return options;
}

u64 Stage::add_cut(Cut cut) {
  cuts_[++last_cut_] = std::move(cut);
  return last_cut_;
}

bool Stage::reaches(Site from, Site to) const {
  return from == to || std::ranges::none_of(cuts_, [&](const auto& cut) { return cut.second(from, to); });
}

bool Stage::run_until(const std::function<bool()>& done, Duration limit) {
  return scheduler.run_until([&] { return failure_ || done(); }, limit) && !failure_;
}

void Stage::run_for(Duration duration) {
  scheduler.run_until([&] { return failure_.has_value(); }, duration);
}

void Stage::count(std::string_view what, u64 times) {
  auto found = counts_.find(what);
  if (found == counts_.end()) found = counts_.emplace(what, 0).first;
  found->second += times;
}

void Stage::print(std::string_view who, std::string_view line) const {
  fmt::print("{:11.6f} {:<13} {}\n", in_seconds(scheduler.elapsed()), who, line);
}

std::size_t kind_of(const PeerMessage& message) {
  constexpr std::size_t kinds_per_family = 20;
  const auto inner = [](const auto& family) -> std::size_t {
    if constexpr (codec::is_a<std::decay_t<decltype(family)>, std::variant>) return family.index();
    return 0;
  };
  return message.index() * kinds_per_family + std::visit(inner, message);
}

std::string name_of(const Lease& lease) {
  const LeaseTerms& terms = lease.terms;
  return fmt::format("{} {}.{}", keelhold::name_of(terms.role), terms.seat, terms.incarnation);
}

}  // namespace keelhold::sim
