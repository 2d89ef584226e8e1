#include "host/run.hpp"

#include <sys/prctl.h>

#include "host/agent.hpp"
#include "host/checker_process.hpp"
#include "host/config.hpp"
#include "host/disks.hpp"
#include "host/history_room.hpp"
#include "host/log_relay.hpp"
#include "host/master.hpp"
#include "host/meter.hpp"
#include "host/network_rules.hpp"
#include "host/open_store.hpp"
#include "host/sandbox.hpp"
#include "host/store_watch.hpp"
#include "host/warden_record.hpp"
#include "host/watchdog.hpp"
#include "host/witness_process.hpp"
#include "net/congestion.hpp"
#include "net/floods.hpp"
#include "net/link.hpp"
#include "net/pipe_channel.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_call.hpp"
#include "os/disk_files.hpp"
#include "os/logic_loop.hpp"
#include "os/process_lock.hpp"
#include "os/random.hpp"
#include "os/storage_identity.hpp"
#include "os/usage.hpp"
#include "vault/shell/bucket_config.hpp"
#include "witness/shell/run.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

constexpr Duration approval_beat = 1s;
constexpr Duration config_beat = 1s;
constexpr Duration master_retry_beat = 5s;
constexpr Duration measuring_beat = 1s;
// The watchdog waits this long after a lease's end, so that an agent that runs kills first, and logs why.
constexpr Duration watchdog_grace = 500ms;
constexpr Duration refusal_remembered = 10min;
constexpr FrameLimits warden_limits{.frame_bytes = WardenRecord::contents_bytes_max + 4 * kib,
                                    .send_queue_bytes = 1 * mib};

struct Programs {
  Image image;
  std::optional<Image> checker;  // of a vault
};

// It blocks.
Expected<Programs> link_programs(const Thresholds& thresholds, const AgentConfig& config, const std::filesystem::path& home,
                                 const ImageList& list, const std::string& variant) {
  const auto link = [&] {
    return link_image(thresholds, list, config.images, config.seat, variant, config.role, random_bytes<LayoutSeed>());
  };
  auto image = link();
  KEELHOLD_TRY(image);
  if (config.role != Role::vault) return Programs{std::move(*image), {}};
  if (is_bucket_file(config.store)) KEELHOLD_TRY(open_disk_files(store_shown(config.store, home)));
  auto checker = link();
  KEELHOLD_TRY(checker);
  return Programs{std::move(*image), std::move(*checker)};
}

// The real host under an Agent.
class Host final : public Machine {
 public:
  Host(const AgentConfig& config, std::filesystem::path config_file, const std::filesystem::path& home,
       const Cluster& cluster, Master master, Files& home_files, WardenRecord record, WitnessProcess* witness,
       const Sandbox& sandbox, const Watchdog& watchdog, LogicLoop& loop)
      : config_(config),
        config_file_(std::move(config_file)),
        cluster_(cluster),
        genesis_(cluster.genesis()),
        destinations_(allowed_destinations(cluster.genesis(), config)),
        master_(std::move(master)),
        home_files_(home_files),
        cluster_id_(cluster.id()),
        record_(std::move(record)),
        witness_(witness),
        loop_(loop),
        home_(home),
        disks_(home),
        sandbox_(sandbox),
        watchdog_(watchdog),
        images_(cluster, config.seat, config.role, config.images, home / approval_memory),
        store_(config.role == Role::vault ? std::make_unique<StoreWatch>(cluster, config, home) : nullptr),
        agent_(config.bays, loop, *this) {
    if (const auto& missing = sandbox_.missing()) {
      loop_.warn("NO SANDBOX: a replica that is broken into can read and change all that this agent can. {}",
                 missing->message);
      return;
    }
    const Expected<> guarded =
        config.network.restricted ? NetworkGuard::try_out() : failure("`restrict_network` is off");
    guards_network_ = guarded.has_value();
    if (!guarded) loop_.warn("processes can reach all that this host can: {}", guarded.error().message);
  }

  // False unless it is the warden.
  bool accept(Session session) {
    const Term before = master_.warden().term;
    if (!master_.admits(session.peer_key, session.peer_hello)) return false;
    save_master();
    if (master_.warden().term != before) {
      loop_.warn("obeying the warden of term {} from now on", master_.warden().term);
      agent_.on_new_warden();
    }
    warden_.emplace(
        loop_, std::move(session), warden_limits,
        WardenLink::Handlers{.on_message = [this](const ToAgent& order) { agent_.on_warden_message(order); },
                             .on_down = [this](const Error& /*reason*/) { warden_.reset(); }});
    agent_.on_warden_up();
    return true;
  }

  Time poll() {
    if (const auto clock = check_not_set_back(loop_.now()); !clock) loop_.halt(clock.error());
    if (loop_.now() >= next_refresh_) refresh_approval();
    if (loop_.now() >= next_master_save_) save_master();
    if (loop_.now() >= next_measuring_) measure();
    if (loop_.now() >= next_config_read_) refresh_destinations();
    if (store_) follow_store();
    return std::min(witness_ != nullptr ? witness_->poll() : never, agent_.poll());
  }

  std::vector<std::string> approved_variants() override {
    std::vector<std::string> names;
    for (const Variant& variant : variants_for(images_.thresholds(), images_.list(), config_.seat)) names.push_back(variant.name);
    return names;
  }

  bool has_sandbox() override { return !sandbox_.missing(); }
  bool is_empty(Bay bay) override { return disks_.is_empty(bay); }

  bool prepare(Bay bay, const Start& order) override {
    const auto known = linking_.find(bay);
    if (known != linking_.end() && !known->second.programs) return false;
    if (known != linking_.end() && store_ && !store_seen_.store && store_seen_.trouble.empty()) return false;
    refresh_approval();
    const ImageList& list = images_.list();
    if (known != linking_.end() && known->second.variant == order.variant &&
        known->second.list_version == list.version)
      return true;
    linking_[bay] = {order.variant, list.version};
    loop_.run(
        Queue::compute,
        [thresholds = images_.thresholds(), &config = config_, &home = home_, list, variant = order.variant] {
          return link_programs(thresholds, config, home, list, variant);
        },
        [this, bay](Expected<Programs> programs) { linking_.at(bay).programs = std::move(programs); });
    return false;
  }

  Expected<Digest> start(Bay bay, const Start& order) override {
    // Each program runs once, so that what one crash has shown of its layout is worth nothing in the next.
    const Expected<Programs> programs = std::move(*linking_.extract(bay).mapped().programs);
    KEELHOLD_TRY(programs);
    if (store_ && !store_seen_.store) return failure("its store: {}", store_seen_.trouble);
    const Image& image = programs->image;
    const auto lock = disks_.claim(bay);
    KEELHOLD_TRY(lock);
    auto input = CellStream::open();
    KEELHOLD_TRY(input);
    auto output = CellStream::open();
    KEELHOLD_TRY(output);
    auto errors = CellStream::open();
    KEELHOLD_TRY(errors);
    auto network = NetworkGuard::make();
    KEELHOLD_TRY(network);
    Cell cell{config_.genesis,
              disks_.path(bay),
              input->inside.get(),
              output->inside.get(),
              lock->get(),
              errors->inside.get(),
              guards_network_ ? &*network : nullptr};
    std::vector<std::string> arguments{"--genesis", cell.genesis, order.is_unused ? "--unused-dir" : "--dir",
                                       cell.disk};
    std::unique_ptr<CheckerProcess> checker;
    std::vector<Descriptor> lanes;
    if (programs->checker) {
      auto started = CheckerProcess::start(
          loop_, sandbox_, *programs->checker,
          {config_.genesis, config_.store, store_seen_.store->place, store_shown(config_.store, home_), config_.max_store_rate,
           guards_network_, config_.checkpoint_period.value_or(default_checkpoint_period), config_.limits});
      KEELHOLD_TRY(started);
      checker = std::move(*started);
      lanes = checker->take_vaults_lanes();
      // A vault has no disk.
      cell.disk.clear();
      cell.store = store_shown(config_.store, home_);
      cell.lanes = lanes;
      arguments = {"--genesis", cell.genesis, "--dir", cell.store};
    }
    arguments.insert(arguments.end(), {"--agent-version", std::to_string(this_release().versions.newest)});
    auto inmate = sandbox_.start(image, arguments, cell);
    KEELHOLD_TRY(inmate);

    Process& process = processes_.try_emplace(bay, std::move(*inmate), std::move(*network)).first->second;
    process.layout = image.layout;
    process.checker = std::move(checker);
    process.store_generation = store_seen_.generation;
    process.ending.emplace(loop_, process.inmate.child.descriptor(), [this, bay] { on_child_ended(bay); });
    // A process that closes its end says nothing more, so the warden takes it for hung.
    process.channel.emplace(
        loop_, std::move(output->outside), std::move(input->outside),
        [this, bay](FromProcess message) { on_process_message(bay, std::move(message)); },
        [](const Error& /*reason*/) {});
    process.log_fields = {{"bay", bay}, {"variant", order.variant}};
    process.log.emplace(loop_, std::move(errors->outside), [this, &process](std::string_view line) {
      loop_.logger().relay(name_of(config_.role), line, process.log_fields);
    });
    // A replica may read its disk before it asks for a lease, so it is watched from the start.
    if (const Expected<> watched = kill_after(
            process.inmate.root(), loop_.now() + Agent::longest_wait_for_lease(order, is_empty(bay)));
        !watched) {
      loop_.halt(watched.error());
    }
    return image.digest;
  }

  u32 pid(Bay bay) override {
    Process& process = processes_.at(bay);
    return process.pid = process.inmate.pid();
  }

  void tell(Bay bay, const ToProcess& message) override {
    Process& process = processes_.at(bay);
    if (const auto* grant = std::get_if<Grant>(&message)) {
      process.log_fields.emplace_back("incarnation", grant->lease.terms.incarnation.value);
      if (const Expected<> bounded = bound(bay, *grant); !bounded) {
        loop_.warn("killing the process in bay {}: {}", bay, bounded.error().message);
        return process.inmate.kill();
      }
      if (config_.role == Role::replica) {
        Grant fitted = *grant;
        fitted.unsafe_history_bytes = unsafe_history_that_fits(
            grant->unsafe_history_bytes, TreeShape(genesis_.segment_bits), disks_.path(bay), config_.limits);
        process.channel->send(ToProcess(std::move(fitted)));
        return;
      }
    }
    if (const auto* witnesses = std::get_if<WitnessContacts>(&message)) {
      process.witnesses = *witnesses;
      set_destinations(process);
    }
    process.channel->send(message);
  }

  void kill(Bay bay) override { processes_.at(bay).inmate.kill(); }

  void wipe(Bay bay) override {
    loop_.run(
        Queue::bulk_write, [this, bay] { return disks_.wipe(bay); },
        [this, bay](const Expected<>& outcome) { agent_.on_wiped(bay, outcome); });
  }

  Expected<bool> has_fork_notice(Bay bay) override {
    return config_.role == Role::replica ? disks_.has_fork_notice(bay) : false;
  }

  Expected<std::optional<DiskMark>> journal_mark(Bay bay) override {
    return config_.role == Role::replica ? disks_.journal_mark(bay) : std::nullopt;
  }

  void set_aside(Bay bay) override {
    loop_.run(
        Queue::bulk_write, [this, bay] { return disks_.set_aside(bay); },
        [this, bay](const Expected<std::size_t>& dropped) {
          if (dropped.value_or(0) > 0)
            loop_.warn("{} files of bay {} were not kept: they are junk, or do not fit", *dropped, bay);
          agent_.on_wiped(bay, dropped.map([](std::size_t /*files*/) {}));
        });
  }

  Expected<bool> has_set_aside() override { return disks_.has_set_aside(); }

  Term warden_term() override { return master_.warden().term; }
  WardenRecord saved_record() override { return record_; }

  void save_record(const WardenRecord& record) override {
    loop_.run(
        Queue::log, [this, record] { return save_warden_record(home_files_, cluster_id_, record); },
        [this, record](const Expected<>& saved) {
          if (saved) record_ = record;
          agent_.on_record_saved(saved);
        });
  }

  WitnessReport witness_report() override {
    return witness_ != nullptr ? witness_->report() : WitnessReport{};
  }

  void allow(const SignedAddressList& addresses) override {
    const u64 before = addresses_.list.number;
    if (!learn(cluster_, addresses_, addresses) || addresses_.list.number == before) return;
    for (auto& [bay, process] : processes_) set_destinations(process);
    loop_.info("address list {} is in force", addresses_.list.number);
  }

  std::optional<StoreReport> store_report() override {
    if (!store_) return std::nullopt;
    const AdoptedStore store = store_seen_.store.value_or(AdoptedStore{});
    return StoreReport{
        .contents = store.contents, .trouble = store_seen_.trouble, .accepted_below = store.accepted_below};
  }

  void mark_store_filled(Bay bay) override {
    if (store_) store_->note_filled(processes_.at(bay).store_generation);
  }

  void report_to_warden(const AgentReport& report) override {
    // Such a host is of no more use than one that is down, and the warden knows how to do without those.
    const bool disk_hangs = DiskCall::hangs();
    if (std::exchange(disk_hung_, disk_hangs) != disk_hangs && disk_hangs)
      loop_.warn("a disk hangs: not reporting until it writes again");
    if (!warden_ || disk_hangs || (witness_ != nullptr && !witness_->can_report())) return;
    for (const BayReport& bay : report.bays) {
      if (store_ && bay.process && bay.process->vault) store_->note_report(*bay.process->vault);
    }
    AgentReport measured = report;
    measured.host = host_report_;
    measured.host.clock = report.host.clock;
    measured.host.address_list = {addresses_.list.number};
    for (BayReport& bay : measured.bays) {
      if (bay.process) bay.process->usage = processes_.at(bay.bay).usage;
      if (bay.process) bay.process->layout = processes_.at(bay.bay).layout;
    }
    warden_->send(measured);
  }

 private:
  using WardenLink = Link<ToAgent, AgentReport>;

  struct Process {
    Process(Inmate started, NetworkGuard guard) : inmate(std::move(started)), network(std::move(guard)) {}

    Inmate inmate;
    NetworkGuard network;
    std::optional<WitnessContacts> witnesses;  // once it has a lease; empty unless it is a replica
    // Of every list since then, because it goes on dialling a host until the last lease there has ended.
    std::vector<PortRange> listed;
    std::unique_ptr<CheckerProcess> checker;  // of a vault
    u64 store_generation = 0;                 // likewise
    std::optional<Meter> meter;
    std::optional<ChannelToProcess> channel;
    std::optional<Watch> ending;
    std::optional<LogRelay> log;
    LogFields log_fields;
    pid_t pid = 0;
    Usage usage;
    LayoutSeed layout{};
  };

  struct Linking {
    std::string variant;
    u64 list_version = 0;
    std::optional<Expected<Programs>> programs;  // once the linker has ended
  };

  void on_process_message(Bay bay, FromProcess message) {
    // It would find out only at its next offer, and might replace a sound vault meanwhile.
    if (const auto& checker = processes_.at(bay).checker; checker && checker->inmate().child.wait(0s)) {
      loop_.warn("killing the process in bay {}: its checker has ended", bay);
      return kill(bay);
    }
    if (const auto* born = std::get_if<Born>(&message)) {
      const auto version = common_version(this_release().versions, born->release.versions);
      if (!version) {
        loop_.warn("killing the process in bay {}: {}", bay, version.error().message);
        return kill(bay);
      }
      processes_.at(bay).channel->set_version(*version);
    }
    agent_.on_process_message(bay, std::move(message));
  }

  Expected<> bound(Bay bay, const Grant& grant) {
    const LeaseTerms& lease = grant.lease.terms;
    Process& process = processes_.at(bay);
    KEELHOLD_TRY(process.inmate.limit(config_.limits));
    auto meter = Meter::start(process.inmate, disks_.path(bay), config_.limits);
    KEELHOLD_TRY(meter);
    process.meter = std::move(*meter);
    process.witnesses =
        lease.role == Role::replica ? WitnessContacts{grant.witness_contacts} : WitnessContacts{};
    process.network.allow({}, allowed_listeners(lease, config_));
    set_destinations(process);
    if (process.checker) KEELHOLD_TRY(kill_after(process.checker->inmate().root(), lease.expires));
    // Killing the init kills the process only once the init gets a processor, for which the process competes.
    const auto itself = ProcessHandle::open(process.inmate.pid());
    KEELHOLD_TRY(itself);
    KEELHOLD_TRY(kill_after(*itself, lease.expires));
    return kill_after(process.inmate.root(), lease.expires);
  }

  void set_destinations(Process& process) {
    if (!process.witnesses) return;
    for (const PortRange& host : listed_destinations(addresses_.list, config_)) {
      if (std::ranges::count(process.listed, host) == 0) process.listed.push_back(host);
    }
    std::vector<PortRange> allowed = allowed_destinations(destinations_, *process.witnesses);
    allowed.insert(allowed.end(), process.listed.begin(), process.listed.end());
    process.network.set_destinations(std::move(allowed));
  }

  // Hosts are listed when others have died. A restart would then end the replica, and with too few witnesses
  // left it could not resume.
  void refresh_destinations() {
    next_config_read_ = loop_.now() + config_beat;
    std::error_code error;
    const auto written = std::filesystem::last_write_time(config_file_, error);
    if (written == config_written_) return;
    next_config_read_ = never;
    loop_.run(
        Queue::compute, [file = config_file_] { return load_agent_config(file); },
        [this, written](const Expected<AgentConfig>& saved) {
          next_config_read_ = loop_.now() + config_beat;
          if (!saved && !config_failed_)
            loop_.warn("keeping the hosts that were listed: {}", saved.error().message);
          config_failed_ = !saved;
          if (!saved) return;
          config_written_ = written;
          AgentConfig listed = config_;
          listed.network = saved->network;
          listed.network.drill = config_.network.drill;
          auto destinations = allowed_destinations(genesis_, listed);
          if (destinations == destinations_) return;
          destinations_ = std::move(destinations);
          for (auto& [bay, process] : processes_) set_destinations(process);
          loop_.info("the changed lists of hosts in {} are in force", config_file_.string());
        });
  }

  void log_refusal(Bay bay) {
    const std::optional<Address> address = processes_.at(bay).network.take_refusal();
    if (!address) return;
    loop_.warn("the process in bay {} may not use the address {}", bay, to_string(*address));
    refusal_forgotten_ = loop_.now() + refusal_remembered;
  }

  Expected<> kill_after(const ProcessHandle& process, Time end) {
    const Time deadline = end + watchdog_grace;
    return watchdog_.watch(process, deadline, deadline - loop_.now());
  }

  // A vault and its checker would go on reading the directory that was bound into their sandboxes.
  void follow_store() {
    const StoreWatch::Sight before = std::exchange(store_seen_, store_->sight());
    const auto& [generation, store, trouble] = store_seen_;
    if (!trouble.empty() && trouble != before.trouble) loop_.warn("the store: {}", trouble);
    if (store && store->is_replacement && (!before.store || before.generation != generation))
      loop_.warn("{} is a NEW STORE: it counts once it has the whole journal", config_.store.string());
    for (const auto& [bay, process] : processes_) {
      if (process.store_generation != generation) agent_.on_unfit(bay, "its store is gone, or was replaced");
    }
  }

  void measure() {
    next_measuring_ = loop_.now() + measuring_beat;
    std::error_code error;
    const std::filesystem::space_info home = std::filesystem::space(home_, error);
    const auto store = store_seen_.store ? store_seen_.store->room : std::nullopt;
    const auto space = std::ranges::min({home, store.value_or(home)}, {}, [](const auto& one) {
      return static_cast<double>(one.available) / static_cast<double>(one.capacity);
    });
    host_report_ = {.disk_bytes = space.capacity,
                    .free_disk_bytes = space.available,
                    .agent = usage_of(::getpid()),
                    .flooded_from = flood_source(loop_.now()),
                    .open_network = has_sandbox() && !guards_network_,
                    .image_list_version = images_.list().version,
                    .image_list = digest_of(images_.list()),
                    .ignores_images = images_.ignores_store(),
                    .lacks_bbr = !config_.listen.ip.is_loopback() && !check_congestion_control(),
                    .release = this_release()};
    if (!host_report_.flooded_from && witness_ != nullptr)
      host_report_.flooded_from = witness_->flooded_from();
    for (auto& [bay, process] : processes_) {
      process.usage = usage_of(process.pid);
      log_refusal(bay);
      if (process.checker && !process.checker->check_heartbeat()) agent_.on_unfit(bay, "its checker hangs");
    }
    host_report_.refused_address = loop_.now() < refusal_forgotten_;
  }

  void save_master() {
    const Expected<> saved = master_.save();
    if (!saved) loop_.warn("cannot record which warden this host obeys: {}", saved.error().message);
    next_master_save_ = saved ? never : loop_.now() + master_retry_beat;
  }

  void refresh_approval() {
    next_refresh_ = loop_.now() + approval_beat;
    const u64 version = images_.list().version;
    const Expected<> refreshed = images_.refresh();
    if (!refreshed && !approval_failed_) loop_.warn("{}", refreshed.error().message);
    approval_failed_ = !refreshed;
    if (images_.list().version != version) loop_.info("image list {} is in force", images_.list().version);
  }

  // The bay is free only once everything in the cell is gone.
  void on_child_ended(Bay bay) {
    Process& process = processes_.at(bay);
    const int status = process.inmate.child.reap();
    if (!process.inmate.init) return on_cell_empty(bay, status);
    process.inmate.kill();
    process.ending.emplace(loop_, process.inmate.init->descriptor(),
                           [this, bay, status] { on_cell_empty(bay, status); });
  }

  void on_cell_empty(Bay bay, int status) {
    if (const auto& init = processes_.at(bay).inmate.init) init->reap();
    processes_.at(bay).log->finish();
    // For whoever looks into a crash. Now that the process is gone, it is no secret.
    loop_.info("the process in bay {} had the layout {}", bay, to_hex(processes_.at(bay).layout));
    log_refusal(bay);
    const std::optional<Meter> meter = std::move(processes_.at(bay).meter);
    const std::optional<std::string> verdict = meter ? meter->verdict() : std::nullopt;
    processes_.erase(bay);
    std::string reason = verdict ? "killed, because " + *verdict : describe_exit(status);
    if (config_.role == Role::replica && is_nearly_full(disks_.path(bay))) reason += ", and its disk is full";
    agent_.on_exit(bay, std::move(reason));
  }

  const AgentConfig& config_;
  const std::filesystem::path config_file_;
  const Cluster& cluster_;
  const Genesis& genesis_;
  std::vector<PortRange> destinations_;
  SignedAddressList addresses_ = cluster_.addresses();
  Time next_config_read_;
  std::optional<std::filesystem::file_time_type> config_written_;
  bool config_failed_ = false;
  bool guards_network_ = false;
  Time refusal_forgotten_;
  Master master_;
  Files& home_files_;
  const Digest cluster_id_;
  bool disk_hung_ = false;
  WardenRecord record_;
  WitnessProcess* witness_;  // null on a door host
  LogicLoop& loop_;
  const std::filesystem::path home_;
  const HostDisks disks_;
  const Sandbox& sandbox_;
  const Watchdog& watchdog_;
  ApprovedImages images_;
  Time next_master_save_;
  Time next_refresh_;
  bool approval_failed_ = false;
  Time next_measuring_;
  HostReport host_report_;
  std::map<Bay, Linking> linking_;
  std::map<Bay, Process> processes_;
  std::optional<WardenLink> warden_;
  std::unique_ptr<StoreWatch> store_;  // of a vault host
  StoreWatch::Sight store_seen_;
  Agent agent_;
};

}  // namespace

Expected<> run_agent(const std::filesystem::path& config_file, const std::filesystem::path& program) {
  const auto config = load_agent_config(config_file);
  KEELHOLD_TRY(config);
  const auto watchdog = Watchdog::start();
  KEELHOLD_TRY(watchdog);
  const std::filesystem::path home = std::filesystem::canonical(config_file).parent_path();
  const auto lock = take_process_lock(home / "lock");
  KEELHOLD_TRY(lock);
  const std::filesystem::path named_home = std::filesystem::absolute(config_file).parent_path();
  const auto home_storage = storage_at(named_home);
  KEELHOLD_TRY(home_storage);
  const auto cluster = load_cluster(config->genesis);
  KEELHOLD_TRY(cluster);
  if (config->seat >= cluster->seats())
    return failure("the cluster has no seat {}: set `seat` in {}", config->seat, config_file.string());
  const auto key = load_key(home / "key");
  KEELHOLD_TRY(key);
  const auto files = open_disk_files(home);
  KEELHOLD_TRY(files);
  KEELHOLD_TRY(ApprovedImages::check_release(**files, approval_memory));
  auto master = Master::load(*cluster, config->seat, **files);
  KEELHOLD_TRY(master);
  auto record = load_warden_record(**files, cluster->id());
  KEELHOLD_TRY(record);
  // Another seat's may be far ahead, and would keep this host from witnessing anything.
  if (record->seat != config->seat) *record = {};

  // A cell's first process outlasts bubblewrap by a moment, and is then this agent's to reap.
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  const Sandbox sandbox;
  if (sandbox.missing() && !config->allow_no_sandbox) {
    return failure("this host has no sandbox: {}. Fix that, or set `allow_no_sandbox = true` in {}",
                   sandbox.missing()->message, config_file.string());
  }
  LogicLoop loop(LogSource{"agent", {{"seat", config->seat}, {"host", config->name}}}, 1);
  // The processes die with the agent, and the next agent has a watchdog again.
  const Watch watchdog_ending(loop, watchdog->process().descriptor(),
                              [&] { loop.halt(failure("the watchdog has ended").value()); });
  std::optional<WitnessProcess> witness;
  if (config->role != Role::door) {
    // A warden with an old state must hear of these in the first report, before it decides anything.
    const auto owners = open_witness_files(home).and_then([&](const auto& copies) {
      return find_copy_owners(*cluster, config->seat, *copies);
    });
    witness.emplace(loop, program, std::filesystem::absolute(config_file), owners);
  }
  Handshaker handshaker;
  Host host(*config, config_file, home, *cluster, std::move(*master), **files, *record,
            witness ? &*witness : nullptr, sandbox, *watchdog, loop);
  const Expected<std::unique_ptr<Listener>> listener =
      Listener::open(loop, handshaker, config->listen, {.key = *key, .callee = HolderOf{key->public_key()}},
                     [&](Session session) {
                       const IpAddress source = session.peer_address.ip;
                       if (host.accept(std::move(session))) (*listener)->reserve_room_for(source);
                     });
  if (!listener)
    return failure("{}: set `listen` in {} to a free port of this machine", listener.error().message,
                   config_file.string());
  (*listener)->log_failures_to(loop);
  Time next_home_check;
  loop.run([&] {
    // Its processes would go on syncing to disks that no restart finds. They end with it.
    if (loop.now() >= next_home_check) {
      next_home_check = loop.now() + measuring_beat;
      const Expected<> same = check_leads_to(named_home, *home_storage);
      if (!same && !is_unreadable(same)) loop.halt(same.error());
    }
    return host.poll();
  });
  return {};
}

}  // namespace keelhold
