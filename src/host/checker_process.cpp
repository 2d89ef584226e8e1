#include "host/checker_process.hpp"

#include <sys/socket.h>

#include "host/open_store.hpp"

namespace keelhold {
namespace {

// As on a store that hangs.
constexpr Duration dying_time = 24h;
// As long as a warden gives any other process, to report and to start.
constexpr u32 max_missed_heartbeats = 5;
constexpr u32 max_missed_at_start = 30;

}  // namespace

CheckerProcess::CheckerProcess(const Setting& setting, std::shared_ptr<StoreWriter> writer,
                               NetworkGuard network)
    : writer_(std::move(writer), setting.max_bytes_per_second), network_(std::move(network)) {}

Expected<std::unique_ptr<CheckerProcess>> CheckerProcess::start(LogicLoop& loop, const Sandbox& sandbox,
                                                                const Image& image, const Setting& setting) {
  auto network = NetworkGuard::make();
  KEELHOLD_TRY(network);
  auto errors = CellStream::open();
  KEELHOLD_TRY(errors);
  auto control = CellStream::open();
  KEELHOLD_TRY(control);
  auto store = open_store(setting.store, 2);
  KEELHOLD_TRY(store);
  std::unique_ptr<CheckerProcess> made(new CheckerProcess(
      setting, pinned_writer(store->writer, setting.store, setting.place), std::move(*network)));
  // In the order of first_lane_descriptor.
  std::vector<Descriptor> own_lanes;
  for (int lane = 0; lane <= 2 * offer_lanes; ++lane) {
    auto ends = CellStream::open();
    KEELHOLD_TRY(ends);
    const bool is_vaults = lane == 2 * offer_lanes;
    (is_vaults ? made->vaults_lanes_ : own_lanes).push_back(std::move(ends->inside));
    if (lane < offer_lanes) {
      made->vaults_lanes_.push_back(std::move(ends->outside));
    } else {
      made->writer_.serve(std::move(ends->outside),
                          is_vaults ? WriteRights::sync : WriteRights::create_and_sync);
    }
  }
  std::ranges::move(store->lanes[0], std::back_inserter(own_lanes));
  std::ranges::move(store->lanes[1], std::back_inserter(made->vaults_lanes_));
  const Cell cell{.genesis = setting.genesis,
                  .input = control->inside.get(),
                  .errors = errors->inside.get(),
                  .network = setting.guards_network ? &made->network_ : nullptr,
                  .store = setting.shown_store,
                  .lanes = own_lanes};
  auto inmate = sandbox.start(
      image,
      {"--checker", setting.genesis, setting.shown_store, std::to_string(setting.checkpoint_period / 1s)},
      cell);
  KEELHOLD_TRY(inmate);
  made->inmate_ = std::move(*inmate);
  made->log_.emplace(loop, std::move(errors->outside),
                     [&loop](std::string_view line) { loop.logger().relay("checker", line, {}); });
  made->control_ = std::move(control->outside);
  made->starting_.emplace(loop, made->control_.get(), [&loop, self = made.get(), limits = setting.limits] {
    self->on_started(loop, limits);
  });
  return made;
}

// No sooner, since the limit on memory counts from what the process has mapped.
void CheckerProcess::on_started(LogicLoop& loop, const ResourceLimits& limits) {
  missed_heartbeats_ = 0;
  Bytes byte(1);
  if (::recv(control_.get(), byte.data(), byte.size(), MSG_DONTWAIT) == 1) {
    const Expected<> limited = inmate_->limit(limits).and_then([&] { return send_all(control_, byte); });
    if (limited) return starting_.reset();
    loop.warn("cannot start the checker: {}", limited.error().message);
  }
  starting_.reset();
  control_ = {};
}

bool CheckerProcess::check_heartbeat() {
  std::array<u8, 64> beats{};
  if (!starting_ && ::recv(control_.get(), beats.data(), beats.size(), MSG_DONTWAIT) > 0)
    missed_heartbeats_ = 0;
  return missed_heartbeats_++ < (starting_ ? max_missed_at_start : max_missed_heartbeats);
}

// Its lanes to the writer are shut at once, so nobody need wait for it to die.
CheckerProcess::~CheckerProcess() {
  if (!inmate_) return;
  inmate_->kill();
  if (log_) log_->finish();
  start_thread("reap", Priority::normal, [dying = std::make_shared<Inmate>(std::move(*inmate_))] {
    if (dying->child.wait(dying_time)) dying->child.reap();
    if (dying->init && dying->init->wait(dying_time)) dying->init->reap();
  }).detach();
}

}  // namespace keelhold
