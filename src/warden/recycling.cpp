#include "warden/recycling.hpp"

namespace keelhold {
namespace {

// For a new machine to work once its key is known, if the slack is shorter.
constexpr Duration min_arrival_timeout = 60s;
// It asks once a second, except while its program runs.
constexpr Duration recycler_silence_limit = 10s;

}  // namespace

void Recycling::on_report(RecyclerReport report) {
  last_report_ = runtime_.now();
  recyclers_trouble_ = report.trouble.substr(0, RecyclerReport::max_trouble_bytes);
  report_ = std::move(report);
}

std::optional<HostId> Recycling::away_host() const {
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    if (life_of(host).is_away()) return host;
  }
  return {};
}

void Recycling::decide() {
  const std::optional<RecyclerReport> report = std::exchange(report_, std::nullopt);
  if (!settings_.fresh_hosts && !state_.lives.value) return;
  update_lives();
  if (const std::optional<HostId> away = away_host()) {
    if (life_of(*away).stage == HostStage::arriving) return await_arrival(*away);
    if (report && report->made && report->made->host == *away) take_key(*report->made);
  } else if (report && settings_.fresh_hosts) {
    // Not before it asks, so that no host is out of use for want of a recycler.
    clear_next();
  }
}

void Recycling::update_lives() {
  // Nothing says where processes ran before the recycling began, unless they are the seat's first.
  const bool is_past_unknown = !state_.lives.value && (state_.last_incarnation != first_incarnation ||
                                                       state_.doors.last_incarnation.value > settings_.doors);
  std::vector<HostLife> updated;
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    HostLife& life = updated.emplace_back(life_of(host));
    // Until it answers, a program that was stopped may have destroyed it, and the next must make it.
    if (life.is_away() && !settings_.fresh_hosts && pool_.report(host) != nullptr)
      life.stage = HostStage::used;
    if (settings_.hosts[host].role == Role::vault || life.is_away()) continue;
    bool is_busy = false;
    bool is_wiping = false;
    WardenState::for_each_disk(state_, [&](const Disk& disk) {
      if (disk.place.host == host) (disk.is_ordered_to<Wipe>() ? is_wiping : is_busy) = true;
    });
    if (is_busy || is_wiping || is_past_unknown) life.stage = HostStage::used;
    if (life.stage == HostStage::used && !life.spent && (is_wiping || !is_busy)) life.spent = runtime_.now();
  }
  state_.lives.value = std::move(updated);
}

// The one that has waited longest, of those that can go.
void Recycling::clear_next() {
  std::optional<HostId> next;
  for (HostId host = 0; host < static_cast<HostId>(lives().size()); ++host) {
    if (!lives()[host].spent || obstacle_to_clearing(host)) continue;
    if (!next || lives()[host].spent < lives()[*next].spent) next = host;
  }
  if (!next) return;
  lives()[*next].stage = HostStage::cleared;
  runtime_.info("{} may be destroyed", name_of(*next));
}

void Recycling::take_key(const NewHost& made) {
  const auto is_its = [&](const HostLife& life) {
    return life.key == made.key || life.configured_key == made.key;
  };
  if (std::ranges::any_of(lives(), is_its) || std::ranges::count(charter_.agents, made.key) > 0) return;
  HostLife& life = lives()[made.host];
  life.key = made.key;
  life.stage = HostStage::arriving;
  life.made = runtime_.now();
  runtime_.info("{} is a new machine, with the key {}", name_of(made.host), to_hex(made.key));
}

void Recycling::await_arrival(HostId host) {
  HostLife& life = lives()[host];
  const std::optional<std::string> obstacle = obstacle_to_arrival(host);
  if (!obstacle) {
    life.stage = HostStage::fresh;
    life.spent.reset();
    failure_.clear();
    runtime_.info("{} is in service", name_of(host));
  } else if (runtime_.now() >
             std::max(*life.made, opened_) + std::max(schedule_.slack(), min_arrival_timeout)) {
    life.stage = HostStage::cleared;
    failure_ = fmt::format("the new {} is given up: {}", name_of(host), *obstacle);
    runtime_.warn("{}", failure_);
  }
}

std::optional<std::string> Recycling::contents_of(HostId host) const {
  const AgentReport* report = pool_.report(host);
  if (report != nullptr && report->has_set_aside) return "it keeps a disk that is set aside";
  bool has_disk = report != nullptr && std::ranges::any_of(report->bays, [](const BayReport& bay) {
                    return !bay.empty || bay.busy;
                  });
  WardenState::for_each_disk(state_,
                             [&](const Disk& disk) { has_disk = has_disk || disk.place.host == host; });
  if (has_disk) return "one of its bays is not empty";
  return {};
}

std::optional<std::string> Recycling::obstacle_to_clearing(HostId host) const {
  if (pool_.report(host) == nullptr) return "its agent does not answer";
  if (auto contents = contents_of(host)) return contents;
  // The program may never finish. The next successor needs a host, and a replica's one more in case it fails.
  const Role role = settings_.hosts[host].role;
  std::size_t free_hosts = 0;
  for (HostId other = 0; other < static_cast<HostId>(settings_.hosts.size()); ++other)
    free_hosts += other != host && pool_.free_place(other, role) ? 1 : 0;
  if (free_hosts < (role == Role::door ? 1 : 2)) return "too few other hosts are free for a successor";
  if (role == Role::door) return {};
  for (HostId other = 0; other < static_cast<HostId>(settings_.hosts.size()); ++other) {
    if (other == host || settings_.hosts[other].role == Role::door) continue;
    if (!pool_.has_witness(other) || !store_.is_held_by(other))
      return fmt::format("{} is not well, or lacks the warden's state", name_of(other));
  }
  return obstacle_among_witnesses(host);
}

// A successor's witnesses leave its predecessor's host out if they can, so it seldom has a copy that matters.
std::optional<std::string> Recycling::obstacle_among_witnesses(HostId host) const {
  const auto may_vote = [&](const ReplicaDisk& one) {
    return one.disk.incarnation != state_.seated && !one.disk.is_ordered_to<Wipe>();
  };
  if (std::ranges::any_of(state_.replicas, may_vote) || !state_.strays.empty())
    return "the seat keeps the disk of another replica, whose votes it may hold";
  const ReplicaDisk* incumbent = state_.replica(state_.seated);
  const ReplicaReport* report = incumbent != nullptr ? pool_.replica_report(incumbent->disk) : nullptr;
  if (report == nullptr || report->phase != ReplicaPhase::voting) return "the seat's replica does not vote";
  const std::vector<WitnessStatus>& witnesses = report->disk.witnesses;
  if (std::ranges::none_of(witnesses, [&](const WitnessStatus& one) { return one.contact.host == host; }))
    return {};
  const auto is_incumbents = [&](const CopyOwner& owner) { return owner.voter.incarnation == state_.seated; };
  for (const WitnessStatus& witness : witnesses) {
    const HostId other = witness.contact.host;
    if (other == host) continue;
    if (witness.reach != WitnessReach::reached || !pool_.has_witness(other) ||
        std::ranges::none_of(pool_.report(other)->witness.owners, is_incumbents))
      return "another of the replica's witnesses lacks its votes";
  }
  return {};
}

std::optional<std::string> Recycling::obstacle_to_arrival(HostId host) const {
  const AgentReport* report = pool_.report(host);
  if (report == nullptr) return "no agent with its key answers at its address";
  if (auto contents = contents_of(host)) return contents;
  if (report->variants.empty()) return "it has no approved images";
  if (!report->witness.trouble.empty()) return "its witness does not serve";
  if (!store_.is_held_by(host)) return "it has not recorded the warden's state";
  // It has forgotten which images were replaced. One agent's word could keep every new host out.
  std::size_t others = 0;
  std::size_t with_later_list = 0;
  for (HostId other = 0; other < static_cast<HostId>(settings_.hosts.size()); ++other) {
    const AgentReport* theirs = other != host ? pool_.report(other) : nullptr;
    if (theirs == nullptr) continue;
    ++others;
    with_later_list += theirs->host.image_list_version > report->host.image_list_version ? 1 : 0;
  }
  if (2 * with_later_list > others) return "its list of images is older than most other hosts'";
  return {};
}

std::string Recycling::cause_of_delay(HostId host) const {
  const std::optional<HostId> away = away_host();
  if (away && life_of(*away).stage == HostStage::arriving) {
    return fmt::format("the new {} is awaited: {}", name_of(*away),
                       obstacle_to_arrival(*away).value_or("it is about to serve"));
  }
  if (away) {
    const std::optional<std::string> contents = contents_of(*away);
    return contents ? fmt::format("{} cannot go: {}", name_of(*away), *contents)
                    : fmt::format("the recycler has not made a new {}", name_of(*away));
  }
  if (!last_report_ || runtime_.now() > *last_report_ + recycler_silence_limit)
    return "`keelhold recycle` does not ask for work";
  return obstacle_to_clearing(host).value_or("other hosts go first");
}

void Recycling::describe(WardenStatus& status) const {
  RecyclingStatus& said = status.recycling.value;
  said.is_on = settings_.fresh_hosts;
  std::optional<HostId> oldest;
  for (HostId host = 0; host < static_cast<HostId>(settings_.hosts.size()); ++host) {
    const HostLife& life = said.lives.emplace_back(life_of(host));
    if (life.stage == HostStage::cleared && store_.is_saved() && !contents_of(host)) said.to_replace = host;
    if (life.spent && (!oldest || life.spent < said.lives[*oldest].spent)) oldest = host;
  }
  if (!settings_.fresh_hosts) return;
  for (const std::string* trouble : {&recyclers_trouble_, &failure_}) {
    if (!trouble->empty()) status.alarms.push_back({"recycling_failed", *trouble});
  }
  if (oldest && runtime_.now() > *said.lives[*oldest].spent + schedule_.lease()) {
    status.alarms.push_back(
        {"recycling_late",
         fmt::format("{} has been due for replacement for {:.0f} s: {}", name_of(*oldest),
                     in_seconds(runtime_.now() - *said.lives[*oldest].spent), cause_of_delay(*oldest))});
  }
}

}  // namespace keelhold
