#include "national/run.hpp"

#include "national/attackers.hpp"
#include "national/load.hpp"
#include "scenario/prompt_word.hpp"

namespace keelhold::sim::national {
namespace {

constexpr Duration look_gap = 10ms;
// From the start of the load.
constexpr Duration attacked_after = 1s;
constexpr Duration timed_after = 3s;

Plan plan_for(const Setting& setting) {
  Plan plan = calm_plan({.seats = setting.seats,
                         .opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                         .checkpoint_blocks = 4096,
                         .checkpoint_operations = 300'000,
                         .door_hosts = 2,
                         .opening_version = setting.ledger_version},
                        setting.period);
  plan.wardens.doors = 1;
  plan.weather = {.shortest_delay = local_hop - 50us, .longest_delay = local_hop + 50us};
  plan.job_times = {.longest_job = 200us, .log_sync = sync_time - 100us};
  return plan;
}

Latencies quantiles(std::vector<Duration> all) {
  if (all.empty()) return {};
  std::ranges::sort(all);
  const auto at = [&](std::size_t per_mille) { return all[(all.size() - 1) * per_mille / 1000]; };
  return {at(500), at(990), at(999), at(1000)};
}

class Run {
 public:
  explicit Run(const Setting& setting)
      : setting_(setting),
        geography_(setting.sites, setting.first_site),
        world_(setting.seed, plan_for(setting), verbosity_from_environment()),
        stage_(world_.stage),
        attackers_(world_, setting, geography_, leader_),
        hostile_(attackers_.seats()),
        load_(world_, hostile_, setting.attack == Attack::hide || setting.attack == Attack::withdraw),
        losses_(setting.seed) {
    stage_.network.distance = [this](const FakeNode& from, const FakeNode& to, std::size_t bytes) {
      return distance(from, to, bytes);
    };
    stage_.on_send = [this](const FakeNode& from, const PeerMessage& message) { on_send(from, message); };
    load_.on_sample = [this](const Load::Sent& sent) {
      if (voters_.size() + hostile_.count() == setting_.seats) samples_.push_back({sent, voters_});
    };
  }

  Outcome run() {
    for (int second = 0; second < 3; ++second) give_the_word_at_once(world_);
    stage_.run_for(1s);
    attacked_from_ = stage_.now() + attacked_after;
    began_ = stage_.now() + timed_after;
    ends_ = began_ + setting_.length;
    schedule_stalls();
    load_.start(began_, ends_);
    look();
    stage_.run_for(ends_ - stage_.now());
    stage_.run_until([&] { return load_.unanswered() == 0; }, 10s);

    outcome_.latencies = quantiles(load_.latencies());
    outcome_.floor = floor();
    outcome_.percent_under_hostile = 100 * hostile_looks_ / looks_;
    outcome_.refused = load_.refused();
    outcome_.unanswered = load_.unanswered();
    outcome_.failure = stage_.failure();
    return outcome_;
  }

 private:
  struct Sample {
    Load::Sent sent;
    std::vector<Site> voters;
  };

  bool is_measuring() const { return began_ <= stage_.now() && stage_.now() < ends_; }

  // TCP sends a lost segment again after a round trip and a quarter, and all that follows it waits. A batch
  // counts as 13 segments, as at 120,000 requests a second. The sender never slows down.
  Duration distance(const FakeNode& from, const FakeNode& to, std::size_t bytes) {
    const Duration one_way = geography_.between(seat_of(from.site()), seat_of(to.site()));
    if (one_way == 0us || setting_.lost_per_mille == 0) return one_way;
    Duration longest{};
    for (std::size_t segment = 0; segment < (is_batch_ ? 13 : 1 + bytes / 1400); ++segment) {
      Duration lost_for{};
      while (losses_.per_mille(setting_.lost_per_mille)) lost_for += one_way * 5 / 2 + 3ms;
      longest = std::max(longest, lost_for);
    }
    return one_way + longest;
  }

  // Some honest replica announces each view before it ends, so none is missed.
  void on_send(const FakeNode& from, const PeerMessage& message) {
    is_batch_ = is<SharedBatch>(message);
    const Seat seat = from.lease().terms.seat;
    if (hostile_[seat]) return;
    outcome_.reminders += is<Reminder>(message) && is_measuring() ? 1 : 0;
    const auto* progress = as<Progress>(message);
    if (progress == nullptr || std::pair(progress->epoch, progress->view) <= place_) return;
    if (Process* process = replica_of(seat)) follow(process->replica()->report());
  }

  void follow(const ReplicaReport& report) {
    if (std::pair(report.epoch, report.view) <= place_) return;
    if (is_measuring() && report.epoch != place_.first) {
      outcome_.handovers += report.epoch.value - place_.first.value;
    } else if (is_measuring()) {
      ++(hostile_[leader_] ? outcome_.hostile_deposed : outcome_.honest_deposed);
    }
    place_ = {report.epoch, report.view};
    leader_ = report.leader;
  }

  Process* replica_of(Seat seat) const {
    const auto room = world_.seats[seat]->incumbent();
    return room ? room->process() : nullptr;
  }

  void schedule_stalls() {
    for (const auto& seat : world_.seats) {
      const bool is_busy = std::ranges::count(setting_.busy, seat->seat()) > 0;
      const StallPattern pattern = is_busy ? busy_host : rare_stalls(setting_.stall_gap);
      if (hostile_[seat->seat()] || pattern.mean_gap == 0us) continue;
      for (const auto& host : seat->hosts()) {
        for (const auto& stall : stalls_.draw(host->site(), setting_.seed, pattern, began_, ends_))
          stage_.scheduler.at(stall.begin,
                              [one = host.get(), stall] { pause(*one, stall.end - stall.begin); });
      }
    }
  }

  static void pause(Host& host, Duration length) {
    if (host.witness().is_up()) host.witness().runtime()->pause_for(length);
    for (Bay bay = 0; bay < host.bays(); ++bay) {
      if (host.process(bay) != nullptr) host.process(bay)->runtime().pause_for(length);
    }
  }

  void look() {
    stage_.scheduler.after(look_gap, [this] { look(); });
    load_.follow_doors();
    if (stage_.now() >= attacked_from_) attackers_.take_over_new_processes(began_);
    voters_.clear();
    for (Seat seat = 0; seat < setting_.seats; ++seat) {
      Process* process = replica_of(seat);
      if (process == nullptr || hostile_[seat]) continue;
      voters_.push_back(process->node().site());
      const ReplicaReport report = process->replica()->report();
      follow(report);
      if (is_measuring() && report.phase == ReplicaPhase::voting)
        outcome_.longest_bound = std::max(outcome_.longest_bound, report.leader_bound);
    }
    if (!is_measuring()) return;
    ++looks_;
    hostile_looks_ += hostile_[leader_] ? 1 : 0;
    if (setting_.depose_gap >= look_gap && looks_ % static_cast<u64>(setting_.depose_gap / look_gap) == 0)
      depose();
  }

  // As if every seat had heard every other's wish.
  void depose() {
    const Progress wish{place_.first, place_.second, true, place_.second + 1};
    for (Seat seat = 0; seat < setting_.seats; ++seat) {
      Process* process = replica_of(seat);
      if (process == nullptr) continue;
      for (const PeerId peer : process->node().peers())
        process->replica()->on_peer_message(peer, OrderingMessage(wish));
      process->runtime().wake();
    }
  }

  Latencies floor() const {
    std::pair<Duration, std::vector<Duration>> best{Duration::max(), {}};
    for (std::size_t leader = 0; leader < setting_.seats - hostile_.count(); ++leader) {
      std::pair<Duration, std::vector<Duration>> under;
      for (const Sample& one : samples_) {
        const Floor floor{stage_.cluster(), geography_, stalls_, one.voters};
        under.first += under.second.emplace_back(floor.of(one.sent.time, one.sent.door, one.voters[leader]));
      }
      best = std::min(best, under);
    }
    return quantiles(best.second);
  }

  const Setting& setting_;
  Geography geography_;
  Stalls stalls_;
  std::pair<Epoch, View> place_;  // the furthest of any honest replica
  Seat leader_ = 0;
  World world_;
  Stage& stage_;
  Attackers attackers_;
  SeatSet hostile_;
  Load load_;
  Random losses_;
  std::vector<Site> voters_;
  std::vector<Sample> samples_;
  Time attacked_from_ = never;
  Time began_ = never;
  Time ends_ = never;
  bool is_batch_ = false;  // the message that is being sent
  u64 looks_ = 0;
  u64 hostile_looks_ = 0;
  Outcome outcome_;
};

}  // namespace

Outcome run(const Setting& setting) {
  return Run(setting).run();
}

}  // namespace keelhold::sim::national
