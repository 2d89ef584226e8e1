#pragma once

#include "host/log_relay.hpp"
#include "host/sandbox.hpp"
#include "host/store_identity.hpp"
#include "os/logic_loop.hpp"
#include "vault/shell/writer_service.hpp"

namespace keelhold {

// What an agent runs beside one vault: its checker, in a sandbox of its own that reaches no address, and the
// store's writer. Both end with this object. If the checker ends first, the agent kills the vault.
class CheckerProcess {
 public:
  struct Setting {
    std::filesystem::path genesis;
    std::filesystem::path store;
    StorePlace place;
    std::filesystem::path shown_store;  // what the sandboxes see: see store_shown()
    u64 max_bytes_per_second = 0;
    bool guards_network = false;
    Duration checkpoint_period{};
    ResourceLimits limits;
  };

  // `image` is a vault's program, in another layout than the vault's own.
  static Expected<std::unique_ptr<CheckerProcess>> start(LogicLoop& loop, const Sandbox& sandbox,
                                                         const Image& image, const Setting& setting);
  ~CheckerProcess();

  const Inmate& inmate() const { return *inmate_; }
  // For the vault's cell. They must be closed here once it has started.
  std::vector<Descriptor> take_vaults_lanes() { return std::move(vaults_lanes_); }
  // Call it about once a second. False once the checker has been silent through several calls. It counts
  // calls, so that a pause of the whole host says nothing about the checker.
  bool check_heartbeat();

 private:
  CheckerProcess(const Setting& setting, std::shared_ptr<StoreWriter> writer, NetworkGuard network);

  void on_started(LogicLoop& loop, const ResourceLimits& limits);

  WriterService writer_;
  NetworkGuard network_;
  std::optional<Inmate> inmate_;
  std::optional<LogRelay> log_;
  // The checker's input. It sends a byte once its program runs, and takes no offer until it gets one back.
  // Further bytes are its heartbeat.
  Descriptor control_;
  u32 missed_heartbeats_ = 0;
  std::optional<Watch> starting_;
  std::vector<Descriptor> vaults_lanes_;
};

}  // namespace keelhold
