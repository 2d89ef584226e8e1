#include "sim/host.hpp"

#include "history/file_store.hpp"
#include "history/store_marks.hpp"
#include "storage/first_disk.hpp"
#include "storage/fork_notice.hpp"
#include "storage/mark_file.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration witness_restart_delay = 50ms;
constexpr Duration pipe_delay = 50us;
constexpr Duration longest_start = 50ms;
constexpr Duration longest_wipe = 50ms;

}  // namespace

std::function<void()> back_up(MemoryFiles& files) {
  const auto old = std::make_shared<MemoryFiles>();
  old->copy_from(files);
  return [&files, old] { files.copy_from(*old); };
}

Host::Host(Stage& stage, Site site, const PoolHost& description, Duration skew, MemoryFiles& store,
           std::function<void(const AgentReport&)> to_warden)
    : stage_(stage),
      site_(site),
      role_(description.role),
      skew_(skew),
      store_(store),
      filled_mark_(file_name_of(filled_mark(stage.cluster().id(), seat_of(site)))),
      name_(description.name),
      to_warden_(std::move(to_warden)),
      slots_(description.bays),
      witness_(stage.scheduler, stage.cluster(), seat_of(site)) {}

void Host::boot() {
  if (is_up() || is_kept_down_ || is_destroyed_) return;
  runtime_ = std::make_unique<FakeRuntime>(stage_.scheduler, stage_.runtime_options(name_, skew_));
  agent_ = std::make_unique<Agent>(bays(), *runtime_, static_cast<Machine&>(*this));
  runtime_->drive([this] { return agent_->poll(); });
  start_witness();
}

void Host::start_witness() {
  if (role_ == Role::door) return;
  witness_.start(stage_.runtime_options("the witness on " + name_, skew_));
  if (!witness_.is_up()) crash_witness();
}

void Host::crash_witness() {
  witness_.stop();
  if (runtime_) runtime_->post(witness_restart_delay, [this] { start_witness(); });
}

FakeWitnessLinks::Route Host::route_to(const WitnessContact& contact) {
  Host* other = find_witness(contact.address);
  if (other == nullptr || other->key_ != contact.key) return {};
  return {&other->witness_, [&stage = stage_, here = site_, there = other->site_](bool to_witness) {
            return to_witness ? stage.reaches(here, there) : stage.reaches(there, here);
          }};
}

void Host::stop() {
  for (Slot& slot : slots_) {
    slot.process.reset();
    slot.key.reset();
  }
  witness_.stop();
  agent_.reset();
  runtime_.reset();
}

void Host::cut_power() {
  witness_.cut_power(stage_.random());
  stop();
  for (Slot& slot : slots_) {
    slot.disk.files.repair();
    slot.disk.files.cut_power(stage_.random());
  }
  if (role_ != Role::vault) return;
  store_.repair();
  store_.cut_power(stage_.random());
}

MachineSnapshot Host::snapshot() {
  std::vector<std::function<void()>> parts{back_up(witness_.files)};
  for (Slot& slot : slots_) {
    parts.push_back(back_up(slot.disk.files));
    parts.emplace_back([this, &present = slot.disk.last_lease, old = slot.disk.last_lease] {
      if (present && role_ == Role::replica)
        stage_.watch.note_restored(present->terms.seat, present->terms.incarnation);
      present = old;
    });
  }
  return {[this, parts, record = record_, term = term_, key = key_] {
    cut_power();
    // That machine is gone, and its snapshots with it.
    if (is_destroyed_ || key != key_) return;
    for (const auto& restore : parts) restore();
    record_ = record;
    term_ = term;
  }};
}

void Host::keep_down(bool is_kept) {
  is_kept_down_ = is_kept;
  if (is_kept) cut_power();
}

void Host::destroy() {
  cut_power();
  is_destroyed_ = true;
  for (Slot& slot : slots_) slot.disk.empty();
  witness_.files.wipe();
  record_ = {};
  term_ = 0;
}

void Host::make_anew(const PublicKey& key) {
  destroy();
  is_destroyed_ = false;
  key_ = key;
  boot();
}

void Host::freeze() {
  if (runtime_) runtime_->stop();
  if (witness_.runtime() != nullptr) witness_.runtime()->stop();
  for (Slot& slot : slots_) {
    if (slot.process) slot.process->runtime().stop();
  }
}

void Host::set_clock(Duration skew) {
  skew_ = skew;
  if (!is_up() || !runtime_->running()) return;
  if (!runtime_->set_clock(skew)) {
    stop();
    return boot();
  }
  if (witness_.is_up() && !witness_.runtime()->set_clock(skew)) crash_witness();
  for (Bay bay = 0; bay < bays(); ++bay) {
    if (process(bay) != nullptr && !process(bay)->runtime().set_clock(skew))
      crash(bay, "the clock was set back");
  }
}

bool Host::obeys(Term term) {
  if (is_up() && term > term_) {
    term_ = term;
    agent_->on_new_warden();
    runtime_->wake();
    return false;  // what is under way is of the old connection
  }
  return term == term_;
}

void Host::deliver(const ToAgent& message, Duration delay) {
  if (!is_up()) return;
  runtime_->post(delay, [this, copy = over_the_wire(message)] { agent_->on_warden_message(copy); });
}

void Host::crash(Bay bay, std::string reason) {
  Slot& slot = slots_[bay];
  if (!slot.key) return;
  slot.process.reset();
  slot.key.reset();
  runtime_->post(pipe_delay, [this, bay, reason = std::move(reason)] { agent_->on_exit(bay, reason); });
}

Expected<Digest> Host::start(Bay bay, const Start& order) {
  Slot& slot = slots_[bay];
  KEELHOLD_ASSERT(!slot.key);
  slot.has_marked_store = false;
  if (has_fork_notice(bay) == true) stage_.fail("{} uses a disk with a fork notice again", name_);
  slot.key.emplace(stage_.random().bytes<32>());
  while_alive(bay, stage_.random().between(1ms, longest_start),
              [this, bay, screens = order.is_unused && role_ == Role::replica] {
                const Expected<> screened =
                    screens ? screen_unused_disk(stage_.cluster(), disk(bay).files) : Expected<>{};
                if (!screened) return crash(bay, screened.error().message);
                agent_->on_process_message(bay, Born{slots_[bay].key->public_key()});
              });
  return sha256({bytes_of(order.variant)});
}

void Host::tell(Bay bay, const ToProcess& message) {
  while_alive(bay, pipe_delay, [this, bay, copy = over_the_wire(message)] {
    if (const auto* grant = std::get_if<Grant>(&copy)) return launch(bay, *grant);
    Process* running = process(bay);
    running->runtime().post(0us, [running, copy] { running->tell(copy); });
  });
}

void Host::save_record(const WardenRecord& record) {
  runtime_->run(
      Queue::log, [this, record] { return record_ = record, true; },
      [this](bool /*saved*/) { agent_->on_record_saved({}); });
}

std::optional<StoreReport> Host::store_report() {
  if (role_ != Role::vault) return std::nullopt;
  if (store_.peek(filled_mark_) != nullptr) return StoreReport{StoreContents::filled};
  return StoreReport{store_.names().empty() ? StoreContents::empty : StoreContents::partial};
}

// As on a real host, a vault's word does not mark a store that was emptied under it.
void Host::mark_store_filled(Bay bay) {
  if (role_ != Role::vault || std::exchange(slots_[bay].has_marked_store, true)) return;
  if (store_.peek(filled_mark_) == nullptr) store_.put(filled_mark_, Bytes{1});
}

Expected<bool> Host::has_fork_notice(Bay bay) {
  return role_ == Role::replica && disk(bay).files.peek(fork_notice_name) != nullptr;
}

Expected<std::optional<DiskMark>> Host::journal_mark(Bay bay) {
  return role_ == Role::replica ? read_mark(disk(bay).files) : std::nullopt;
}

void Host::empty(Bay bay, bool sets_aside) {
  // No run forks, so only a forged disk can have a mark that the journal does not continue.
  if (has_fork_notice(bay) == true ? !sets_aside : sets_aside && !disk(bay).forged)
    stage_.fail("{} does not keep exactly the disks that claim a fork", name_);
  runtime_->post(stage_.random().between(1ms, longest_wipe), [this, bay, sets_aside] {
    BayDisk& wiped = disk(bay);
    if (sets_aside) {
      if (!aside_) aside_.emplace().copy_from(wiped.files);
      stage_.count("disks set aside");
    }
    if (wiped.last_lease && role_ == Role::replica) {
      stage_.watch.note_wiped(wiped.last_lease->terms.seat, wiped.last_lease->terms.incarnation);
    }
    if (wiped.last_lease) {
      if (stage_.on_wipe) stage_.on_wipe(*wiped.last_lease, wiped.files);
      stage_.count(role_ == Role::door      ? "doors replaced"
                   : role_ == Role::replica ? "replica disks wiped"
                                            : "vaults replaced");
    }
    wiped.empty();
    agent_->on_wiped(bay, {});
  });
}

void Host::while_alive(Bay bay, Duration delay, std::function<void()> event) {
  if (!slots_[bay].key) return;
  runtime_->post(delay, [this, bay, key = slots_[bay].key->public_key(), event = std::move(event)] {
    if (slots_[bay].key && slots_[bay].key->public_key() == key) event();
  });
}

void Host::launch(Bay bay, const Grant& grant) {
  Slot& slot = slots_[bay];
  if (slot.disk.last_lease && role_ == Role::replica) stage_.count("replicas resumed");
  slot.disk.last_lease = grant.lease;
  if (grant.first_start && role_ == Role::replica)
    stage_.watch.note_made(grant.lease.terms.seat, grant.lease.terms.incarnation);
  if (slot.disk.forged) {
    stage_.watch.note_stolen(grant.lease);
    stage_.count("replicas resumed on forged disks");
  }
  const auto on_report = [this, bay](const FromProcess& report) {
    while_alive(bay, pipe_delay, [this, bay, report] { agent_->on_process_message(bay, report); });
  };
  slot.process =
      std::make_unique<Process>(stage_, *slot.key, grant, slot.disk.files,
                                Process::Setting{site_, skew_, on_report, [this, bay] { on_halt(bay); },
                                                 std::bind_front(&Host::route_to, this), &store_});
  if (const Duration wait = std::max(start_time, slot.disk.reading_time); wait > 0s)
    slot.process->runtime().pause_for(wait);
}

void Host::on_halt(Bay bay) {
  Process* halted = process(bay);
  if (halted == nullptr || !halted->runtime().halted()) return;
  const std::string reason = halted->runtime().halted()->message;
  BayDisk& failed = disk(bay);
  if (!failed.failing && !failed.spoiled) {
    stage_.fail("{} halted on a sound disk: {}", name_of(halted->lease()), reason);
  }
  stage_.count("halts");
  crash(bay, reason);
  // A kernel that has failed a sync may drop the pages that it could not write.
  failed.files.cut_power(stage_.random());
}

}  // namespace keelhold::sim
