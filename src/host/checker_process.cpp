#include "host/checker_process.hpp"

#include <thread>

#include "vault/shell/directory_store.hpp"

namespace keelhold {
namespace {

// As on a store that hangs.
constexpr Duration dying_time = 24h;

}  // namespace

CheckerProcess::CheckerProcess(const Setting& setting, NetworkGuard network)
    : writer_(directory_writer(setting.store), setting.max_bytes_per_second), network_(std::move(network)) {}

Expected<std::unique_ptr<CheckerProcess>> CheckerProcess::start(LogicLoop& loop, const Sandbox& sandbox,
                                                                const Image& image, const Setting& setting) {
  auto network = NetworkGuard::make();
  KEELHOLD_TRY(network);
  auto errors = CellStream::open();
  KEELHOLD_TRY(errors);
  std::unique_ptr<CheckerProcess> made(new CheckerProcess(setting, std::move(*network)));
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
  const Cell cell{.genesis = setting.genesis,
                  .errors = errors->inside.get(),
                  .network = setting.guards_network ? &made->network_ : nullptr,
                  .store = setting.store,
                  .lanes = own_lanes};
  auto inmate = sandbox.start(image, {"--checker", setting.genesis, setting.store}, cell);
  KEELHOLD_TRY(inmate);
  made->inmate_ = std::move(*inmate);
  made->log_.emplace(loop, std::move(errors->outside),
                     [&loop](std::string_view line) { loop.logger().relay("checker", line, {}); });
  return made;
}

// Its lanes to the writer are shut at once, so nobody need wait for it to die.
Expected<> CheckerProcess::limit(const ResourceLimits& limits) const {
  // Well below the time after which a warden calls the host silent.
  const auto deadline = std::chrono::steady_clock::now() + 1s;
  while (inmate_->pid() == 0 && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(1ms);
  return inmate_->limit(limits);
}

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
