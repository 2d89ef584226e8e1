#include "witness/shell/run.hpp"

#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "net/floods.hpp"
#include "net/link.hpp"
#include "net/pipe_channel.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"
#include "os/logic_loop.hpp"
#include "os/process_lock.hpp"
#include "os/seal.hpp"
#include "os/storage_identity.hpp"
#include "os/threads.hpp"
#include "os/whole_directory.hpp"
#include "witness/witness.hpp"

namespace keelhold {
namespace {

constexpr const char* lock_name = "lock";
constexpr Duration report_beat = 250ms;
constexpr FrameLimits replica_limits{.frame_bytes = WitnessLimits::message_bytes,
                                     .send_queue_bytes = 4 * kib};

// Runs jobs on the loop's own thread. A witness has nothing to do while it syncs, and a vote waits for it, so
// a worker would only add two wake-ups to every transfer.
class InlineRuntime final : public Runtime {
 public:
  explicit InlineRuntime(LogicLoop& loop) : loop_(loop) {}

  Time now() override { return loop_.now(); }
  u64 random() override { return loop_.random(); }
  void log(Severity severity, std::string_view line) override { loop_.log(severity, line); }
  void halt(const Error& reason) override { loop_.halt(reason); }
  void submit(Queue /*queue*/, std::function<void()> work, std::function<void()> done) override {
    jobs_.emplace_back(std::move(work), std::move(done));
  }

  void run_jobs(const std::function<void()>& after_work) {
    for (; !jobs_.empty(); jobs_.pop_front()) {
      jobs_.front().first();
      after_work();
      jobs_.front().second();
    }
  }

 private:
  LogicLoop& loop_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> jobs_;
};

class ReplicaConnections final : public WitnessCallers {
 public:
  explicit ReplicaConnections(EventLoop& loop) : loop_(loop) {}

  // False unless the witness admits it.
  bool accept(Witness& witness, Session session) {
    const auto hello = decode<WitnessHello>(session.peer_hello);
    if (!hello) return false;
    const PublicKey key = session.peer_key;
    const CallerId caller = ++last_caller_;
    ReplicaLink::Handlers handlers{
        .on_message = [&witness,
                       caller](StorePiece message) { witness.on_store(caller, std::move(message)); },
        .on_down =
            [this, &witness, caller](const Error& /*reason*/) {
              witness.on_caller_down(caller);
              close(caller);
            }};
    links_.try_emplace(caller, loop_, std::move(session), replica_limits, std::move(handlers));
    witness.on_caller_up(caller, key, *hello);
    return links_.contains(caller);
  }

  void send(CallerId caller, const FromWitness& message) override { links_.at(caller).send(message); }
  void close(CallerId caller) override { links_.erase(caller); }

 private:
  using ReplicaLink = Link<StorePiece, FromWitness>;

  EventLoop& loop_;
  std::map<CallerId, ReplicaLink> links_;
  CallerId last_caller_ = 0;
};

// Votes that were confirmed into a mount point would be hidden by the next mount, behind older copies.
Expected<> pin_volume(const std::filesystem::path& home) {
  const std::filesystem::path record = home / "witness-volume";
  const auto known = load_file(record, 16 * kib);
  if (is_unreadable(known)) return tl::unexpected(known.error());
  const std::string last = known ? std::string(known->begin(), known->end()) : "";
  if (known) KEELHOLD_TRY(check_still_mounted(last, record));
  if (!exists(witness_directory(home))) return {};
  const auto volume = mount_point_of(witness_directory(home));
  KEELHOLD_TRY(volume);
  if (*volume == last || volume == mount_point_of(home).value_or(home)) return {};
  return store_file(record, bytes_of(volume->native()), Readers::everyone);
}

}  // namespace

Expected<std::unique_ptr<Files>> open_witness_files(const std::filesystem::path& home) {
  KEELHOLD_TRY(make_directory_with(witness_directory(home), lock_name, std::filesystem::file_type::regular));
  return open_disk_files(witness_directory(home));
}

Expected<> run_witness(const WitnessConfig& config) {
  ::prctl(PR_SET_NAME, "keelhold");
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // a write that is too large then fails like any other
  // A replica that is broken into can reach this process, which no rebuild replaces.
  if (!seal_code()) return system_failure("cannot give up loading code");
  const auto cluster = load_cluster(config.genesis);
  KEELHOLD_TRY(cluster);
  const auto key = load_key(config.home / "key");
  KEELHOLD_TRY(key);
  KEELHOLD_TRY(pin_volume(config.home));
  const std::filesystem::path directory = witness_directory(config.home);
  const auto files = open_witness_files(config.home);
  KEELHOLD_TRY(files);
  const auto storage = storage_at(directory);
  KEELHOLD_TRY(storage);
  // The volume may have come or gone in between.
  KEELHOLD_TRY(pin_volume(config.home));
  const auto lock = take_process_lock(directory / lock_name);
  KEELHOLD_TRY(lock);

  LogicLoop loop(LogSource{"witness", {{"seat", config.seat}, {"host", config.host}}}, 1);
  InlineRuntime runtime(loop);
  ReplicaConnections connections(loop);
  const auto witness = Witness::open(*cluster, config.seat, runtime, **files, connections);
  KEELHOLD_TRY(witness);

  // Strangers are turned away on the handshake's thread, so that they delay no vote.
  const auto is_replica = [&](const PublicKey& peer_key, ByteView peer_hello) {
    const auto hello = decode<WitnessHello>(peer_hello);
    Verifier verifier(*cluster);
    return hello && is_replica_of(verifier, config.seat, peer_key, *hello);
  };
  Handshaker handshaker;
  const Expected<std::unique_ptr<Listener>> listener = Listener::open(
      loop, handshaker, config.listen,
      {.key = *key, .accepts = is_replica, .callee = WitnessWith{key->public_key()}}, [&](Session session) {
        const IpAddress source = session.peer_address.ip;
        if (connections.accept(**witness, std::move(session))) (*listener)->reserve_room_for(source);
      });
  KEELHOLD_TRY(listener);
  (*listener)->log_failures_to(loop);

  ControlChannel<std::monostate, FromWitnessProcess> agent(
      loop, Descriptor(STDIN_FILENO), Descriptor(STDOUT_FILENO), [](std::monostate /*nothing*/) {},
      [&](const Error& /*reason*/) { loop.exit(0, "exiting: its agent is gone"); });
  take_short_turns();
  Time next_report;
  // The agent starts another process, on whatever the path leads to now.
  const auto check_directory = [&] {
    if (const auto same = check_leads_to(directory, *storage); !same) loop.halt(same.error());
  };
  loop.run([&] {
    runtime.run_jobs(check_directory);
    const Time wake = (*witness)->poll();
    if (loop.now() >= next_report) {
      if (const auto clock = check_not_set_back(loop.now()); !clock) loop.halt(clock.error());
      check_directory();
      (*witness)->check_files();
      agent.send({(*witness)->report(), flood_source(loop.now())});
      next_report = loop.now() + report_beat;
    }
    return std::min(wake, next_report);
  });
  return {};
}

}  // namespace keelhold
