#include "cluster/recycler.hpp"

#include <thread>

#include "cluster/deploy.hpp"
#include "cluster/operators_program.hpp"
#include "host/config.hpp"
#include "os/clock.hpp"
#include "os/logger.hpp"
#include "os/process_lock.hpp"
#include "warden/shell/console.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr Duration ask_beat = 1s;
constexpr Duration answer_limit = 5s;
// The first doubles with each failure in a row, since each attempt may cost money.
constexpr Duration min_retry_delay = 2s;
constexpr Duration max_retry_delay = 64s;
constexpr std::size_t max_public_file_bytes = 64 * mib;

// These files are read again for each step, so that a new host never gets an older list than there is.
struct SeatFiles {
  Cluster cluster;
  WardenConfig config;
};

Expected<SeatFiles> load_seat(const ClusterDirectory& directory, Seat seat) {
  auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  if (seat >= cluster->seats())
    return failure("there is no seat {}: they are 0 to {}", seat, cluster->seats() - 1);
  auto config = load_warden_config(directory.warden_config(seat));
  KEELHOLD_TRY(config);
  return SeatFiles{std::move(*cluster), std::move(*config)};
}

class Recycler {
 public:
  Recycler(const ClusterDirectory& directory, const RecyclerOptions& options, const SigningKey& key)
      : directory_(directory), options_(options), key_(key) {}

  // That every host could be made, before any is destroyed.
  Expected<> check(const SeatFiles& seat) const {
    if (seat.config.recycler != key_.public_key()) {
      return failure("put recycler_key = \"{}\" into {}, and restart the warden", to_hex(key_.public_key()),
                     directory_.warden_config(options_.seat).string());
    }
    KEELHOLD_TRY(check_settings(seat.cluster, seat.config.settings));
    KEELHOLD_TRY(check_can_run(options_.program));
    std::set<Role> checked;
    for (HostId host = 0; host < static_cast<HostId>(seat.config.agents.size()); ++host) {
      const Role role = seat.config.settings.hosts[host].role;
      if (role == Role::vault) continue;
      KEELHOLD_TRY(write_files(seat, host));
      if (checked.insert(role).second) KEELHOLD_TRY(check_images(seat, role));
    }
    return {};
  }

  [[noreturn]] void run() {
    logger_.write(Severity::info, fmt::format("replacing used hosts with {}", options_.program));
    while (true) {
      const Expected<> stepped = step();
      const std::string trouble = stepped ? "" : stepped.error().message;
      if (std::exchange(last_logged_, trouble) != trouble && !stepped)
        logger_.write(Severity::warning, trouble);
      if (!stepped || !report_.made) std::this_thread::sleep_for(ask_beat);
    }
  }

 private:
  Expected<> step() {
    const auto seat = load_seat(directory_, options_.seat);
    KEELHOLD_TRY(seat);
    const WardenContact warden{seat->config.listen,
                               warden_of(seat->cluster, seat->cluster.wardens().list, options_.seat).key};
    const std::optional<WardenStatus> status = ask_wardens({warden}, key_, report_, answer_limit).front();
    if (!status)
      return failure("the warden does not answer, cannot save its state, or has another recycler_key");
    const auto& [is_on, lives, to_replace] = status->recycling.value;
    const auto made = std::exchange(report_.made, std::nullopt);
    if (!to_replace) {
      report_.trouble.clear();
      retry_delay_ = min_retry_delay;
      return {};
    }
    if (lives.size() != seat->config.agents.size() || *to_replace >= lives.size())
      return failure("the warden runs with other hosts than its warden.toml has here");
    if (made) {
      note_failure(*seat, made->host, "the program printed a key that is or was in use");
    } else if (clock_.now() >= next_attempt_) {
      replace(*seat, *to_replace);
    }
    return {};
  }

  void replace(const SeatFiles& seat, HostId host) {
    const std::string& name = seat.config.settings.hosts[host].name;
    logger_.write(Severity::info, "replacing the host", {{"host", name}});
    const Time began = clock_.now();
    const Expected<PublicKey> key = make_host(seat, host);
    if (!key) return note_failure(seat, host, key.error().message);
    report_.made = {host, *key};
    logger_.write(Severity::info, fmt::format("made the host in {:.1f} s", in_seconds(clock_.now() - began)),
                  {{"host", name}, {"key", to_hex(*key)}});
  }

  void note_failure(const SeatFiles& seat, HostId host, std::string_view why) {
    report_.trouble = fmt::format("cannot replace {}: {}", seat.config.settings.hosts[host].name, why);
    logger_.write(Severity::warning, report_.trouble);
    report_.trouble.resize(std::min(report_.trouble.size(), RecyclerReport::max_trouble_bytes));
    next_attempt_ = clock_.now() + retry_delay_;
    retry_delay_ = std::min(2 * retry_delay_, max_retry_delay);
  }

  Expected<PublicKey> make_host(const SeatFiles& seat, HostId host) const {
    const PoolHost& machine = seat.config.settings.hosts[host];
    KEELHOLD_TRY(write_files(seat, host));
    KEELHOLD_TRY(check_images(seat, machine.role));
    const auto said = run_operators_program(
        {.arguments = {options_.program, machine.name, std::string(name_of(machine.role)),
                       ip_to_string(seat.config.agents[host].address.ip), files_.root()},
         .timeout = options_.timeout});
    KEELHOLD_TRY(said);
    PublicKey key{};
    if (!parse_last_word(*said, key))
      return failure("the output of {} must end with the key that `keelhold admin make-key` prints",
                     options_.program);
    return key;
  }

  // A cluster's directory with all that the host needs but its key, and with no secret.
  Expected<> write_files(const SeatFiles& seat, HostId host) const {
    std::error_code error;
    fs::remove_all(files_.root(), error);
    if (!error) fs::create_directories(files_.root(), error);
    if (!error) fs::create_directory_symlink(fs::absolute(options_.images), files_.images(), error);
    if (error) return failure("cannot write {}: {}", files_.root().string(), error.message());
    // A copy would be out of date once a list is replaced, and on one machine it would be copied back.
    for (const fs::path& file : {directory_.genesis(), directory_.warden_list(), directory_.plan()}) {
      if (fs::exists(file, error))
        fs::create_symlink(fs::absolute(file), files_.root() / file.filename(), error);
      if (error) return failure("cannot hand on {}: {}", file.string(), error.message());
    }
    const PoolHost& machine = seat.config.settings.hosts[host];
    const fs::path own = directory_.agent_template(machine.name);
    const bool has_template = fs::exists(own, error);
    if (error) return failure("cannot look for {}: {}", own.string(), error.message());
    const auto text = has_template ? load_text(own, max_public_file_bytes)
                                   : load_plan(directory_.plan()).map([&](const ClusterPlan& plan) {
                                       return to_toml(first_agent_config(plan, seat.config, host, files_));
                                     });
    KEELHOLD_TRY(text);
    KEELHOLD_TRY(store_file(files_.agent_config(machine.name), bytes_of(*text), Readers::everyone));
    const auto agent = load_agent_config(files_.agent_config(machine.name));
    if (!agent) return in_context(own.string(), agent.error());
    if (agent->name != machine.name || agent->seat != options_.seat || agent->role != machine.role ||
        agent->bays != machine.bays || agent->listen.port != seat.config.agents[host].address.port)
      return failure("{} must have the name, seat, role, bays and port that warden.toml gives that host",
                     own.string());
    return {};
  }

  // As the new host's agent will.
  Expected<> check_images(const SeatFiles& seat, Role role) const {
    const fs::path memory = directory_.recycler_home(options_.seat) / approval_memory;
    std::error_code none;
    fs::remove(memory, none);
    const auto checked = ApprovedImages(seat.cluster, options_.seat, role, options_.images, memory).refresh();
    if (checked) return {};
    return failure("{}. Copy the present `images` to {}, or name them with --images", checked.error().message,
                   options_.images.string());
  }

  const ClusterDirectory& directory_;
  const RecyclerOptions& options_;
  const SigningKey& key_;
  const ClusterDirectory files_{directory_.recycler_home(options_.seat) / "files"};
  Logger logger_{{"recycler", {{"seat", options_.seat}}}};
  Clock clock_;
  RecyclerReport report_;
  std::string last_logged_;
  Time next_attempt_;
  Duration retry_delay_ = min_retry_delay;
};

}  // namespace

Expected<> run_recycler(const ClusterDirectory& directory, const RecyclerOptions& options) {
  const auto seat = load_seat(directory, options.seat);
  KEELHOLD_TRY(seat);
  if (!fs::exists(options.key))
    return failure("make the recycler's key first: `keelhold admin make-key {}`", options.key.string());
  const auto key = load_single_key(options.key);
  KEELHOLD_TRY(key);
  // A second recycler could destroy the host that the first has just made.
  fs::create_directories(directory.recycler_home(options.seat));
  const auto lock = take_process_lock(directory.recycler_home(options.seat) / "lock");
  KEELHOLD_TRY(lock);
  Recycler recycler(directory, options, *key);
  KEELHOLD_TRY(recycler.check(*seat));
  recycler.run();
}

}  // namespace keelhold
