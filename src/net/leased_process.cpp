#include "net/leased_process.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include <future>

#include "base/overloaded.hpp"
#include "net/floods.hpp"
#include "net/pipe_channel.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_call.hpp"
#include "os/disk_files.hpp"
#include "os/random.hpp"
#include "os/seal.hpp"
#include "protocol/link_roles.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {
namespace {

constexpr Duration report_period = 100ms;
// The wall clock may jump past the lease's end, and a timer would not notice.
constexpr Duration lease_check_period = 100ms;
constexpr int exit_failed = 1;
constexpr int exit_misused = 2;

struct Arguments {
  std::filesystem::path genesis;
  std::filesystem::path directory;
  bool is_unused = false;
  codec::Version agent_version = codec::first_version;
};

Expected<Arguments> parse_arguments(std::span<char*> words) {
  Arguments arguments;
  for (; words.size() >= 2; words = words.subspan(2)) {
    const std::string_view flag = words[0];
    if (flag == "--agent-version") {
      arguments.agent_version = static_cast<codec::Version>(std::atoi(words[1]));
      continue;
    }
    if (flag != "--genesis" && flag != "--dir" && flag != "--unused-dir") break;
    arguments.is_unused = arguments.is_unused || flag == "--unused-dir";
    (flag == "--genesis" ? arguments.genesis : arguments.directory) = words[1];
  }
  if (words.empty() && !arguments.genesis.empty() && !arguments.directory.empty()) return arguments;
  return failure("a host agent starts this program, with --genesis FILE --dir DIRECTORY; try `keelhold up`");
}

Expected<> check_lease(const Cluster& cluster, const Lease& lease, Role role, const PublicKey& key,
                       Time now) {
  if (lease.terms.key != key || lease.terms.role != role) return failure("the lease is for another process");
  if (!Verifier(cluster).is_genuine(lease)) return failure("the lease is not signed by its seat's warden");
  if (!is_live(cluster, lease, now))
    return failure("the lease has not started, has ended or is too long: check the clocks");
  return {};
}

}  // namespace

struct LeasedProcess::State {
  Expected<> start(Role role, const Arguments& arguments, Screen screen) {
    // Before it reads anything that an attacker could have written.
    if (!seal_code()) return system_failure("cannot give up loading code");
    const auto version = common_version(this_release().versions, {.newest = arguments.agent_version});
    if (!version) return failure("cannot talk to its agent: {}", version.error().message);
    auto loaded = load_cluster(arguments.genesis);
    KEELHOLD_TRY(loaded);
    cluster = std::move(*loaded);
    auto directory = open_disk_files(arguments.directory);
    KEELHOLD_TRY(directory);
    files = std::move(*directory);
    disk = arguments.directory;
    if (arguments.is_unused && screen != nullptr) KEELHOLD_TRY(screen(*cluster, *files));

    const SigningKey key = fresh_key();
    grant = await_grant(key.public_key(), *version);
    KEELHOLD_TRY(check_lease(*cluster, grant.lease, role, key.public_key(), loop.now()));
    identity = Identity{key, grant.lease};
    guard.loop().post([this] { watch_lease(); });

    auto opened = Mesh::open(loop, *cluster, *identity, grant.added_hosts);
    KEELHOLD_TRY(opened);
    mesh = std::move(*opened);
    mesh->shun_senders_of([role](const LeaseTerms& sender, const PeerMessage& message) {
      return is_out_of_role(sender.role, role, message);
    });
    return {};
  }

  Grant await_grant(const PublicKey& key, codec::Version version) {
    std::future<Grant> granted = awaited_grant->get_future();
    guard.loop().post([this, key, version] {
      channel.emplace(
          guard.loop(), Descriptor(STDIN_FILENO), Descriptor(STDOUT_FILENO),
          [this](const ToProcess& message) { on_control(message); },
          [this](const Error& reason) { loop.exit(0, "exiting: " + reason.message); });
      channel->set_version(version);
      channel->send(Born{key, this_release()});
    });
    return granted.get();
  }

  // On the guard's thread.

  void on_control(const ToProcess& message) {
    std::visit(Overloaded{[&](const Grant& granted) {
                            if (awaited_grant) std::exchange(awaited_grant, std::nullopt)->set_value(granted);
                          },
                          [&](const Drain& drain) {
                            loop.post([this, drain] {
                              if (on_drain) on_drain(drain);
                            });
                          },
                          [&](const auto& news) {
                            loop.post([this, news] {
                              if (on_witness_news) on_witness_news(news);
                            });
                          }},
               message);
  }

  void watch_lease() {
    const Time now = loop.now();
    const Time left_until = std::min(grant.lease.terms.expires, now + lease_check_period);
    if (now >= left_until) loop.exit(0, "exiting: the lease has ended");
    if (const auto clock = check_not_set_back(now); !clock) loop.exit(exit_failed, clock.error().message);
    if (!lease_timer) lease_timer.emplace(guard.loop(), [this] { watch_lease(); });
    lease_timer->set(guard.loop().now() + (left_until - now));
  }

  LogicLoop loop{LogSource{.through_agent = true}};
  std::optional<Cluster> cluster;
  Grant grant;
  std::optional<Identity> identity;
  std::filesystem::path disk;
  std::unique_ptr<Files> files;
  std::unique_ptr<Mesh> mesh;
  std::function<void(const Drain&)> on_drain;
  std::function<void(const ToProcess&)> on_witness_news;

  // A thread that only talks to the agent and ends the process, so that no state of the logic can prevent it.
  LoopThread guard{"guard", Priority::normal};
  std::optional<std::promise<Grant>> awaited_grant{std::in_place};
  std::optional<ChannelToAgent> channel;
  std::optional<Timer> lease_timer;
};

std::unique_ptr<LeasedProcess> LeasedProcess::start(Role role, int argc, char** argv, Screen screen) {
  // Before the key exists: no core dump, and no debugger of the same user, may read it.
  prctl(PR_SET_DUMPABLE, 0);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // a write that is too large then fails like any other
  raise_open_file_limit();

  auto state = std::make_unique<State>();
  const auto arguments = parse_arguments({argv + 1, argv + argc});
  if (!arguments) state->loop.exit(exit_misused, arguments.error().message);
  if (const auto started = state->start(role, *arguments, screen); !started)
    state->loop.exit(exit_failed, started.error().message);
  const LeaseTerms& terms = state->grant.lease.terms;
  state->loop.info("seat {}, incarnation {}, at {}, leased for {:.1f} s", terms.seat, terms.incarnation,
                   to_string(terms.addresses.peers), in_seconds(terms.expires - state->loop.now()));
  return std::unique_ptr<LeasedProcess>(new LeasedProcess(std::move(state)));
}

LeasedProcess::LeasedProcess(std::unique_ptr<State> state) : state_(std::move(state)) {}

LeasedProcess::~LeasedProcess() {
  state_->guard.join();
}

const Cluster& LeasedProcess::cluster() const {
  return *state_->cluster;
}

const Identity& LeasedProcess::identity() const {
  return *state_->identity;
}

const Grant& LeasedProcess::grant() const {
  return state_->grant;
}

LogicLoop& LeasedProcess::loop() {
  return state_->loop;
}

Files& LeasedProcess::files() {
  return *state_->files;
}

const std::filesystem::path& LeasedProcess::directory() const {
  return state_->disk;
}

Mesh& LeasedProcess::mesh() {
  return *state_->mesh;
}

void LeasedProcess::report(FromProcess report) {
  std::visit(Overloaded{[](Born& /*first message*/) {},
                        [&](auto& routine) { routine.flooded_from = flood_source(state_->loop.now()); }},
             report);
  if (auto* of_replica = std::get_if<ReplicaReport>(&report))
    of_replica->observations.links = state_->mesh->observe_links();
  state_->guard.loop().post([this, report = std::move(report)] { state_->channel->send(report); });
}

void LeasedProcess::run(const Duties& duties) {
  state_->on_drain = duties.on_drain;
  state_->on_witness_news = duties.on_witness_news;
  Time next_report;
  bool disk_hung = false;
  state_->loop.run([&] {
    const Time next_poll = duties.poll();
    if (const Time now = state_->loop.now(); now >= next_report) {
      // It can then neither vote nor keep segments, though its logic runs. It is replaced like any that
      // hangs.
      const bool disk_hangs = DiskCall::hangs();
      if (std::exchange(disk_hung, disk_hangs) != disk_hangs)
        state_->loop.warn("its disk {}", disk_hangs ? "hangs, so it reports no more" : "writes again");
      if (!disk_hangs) report(duties.report());
      next_report = now + report_period;
    }
    return std::min(next_poll, next_report);
  });
  state_->loop.exit(0, "exiting: stopped");
}

}  // namespace keelhold
