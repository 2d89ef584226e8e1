#pragma once

#include "host/log_relay.hpp"
#include "host/sandbox.hpp"
#include "os/logic_loop.hpp"
#include "vault/shell/writer_service.hpp"

namespace keelhold {

// What an agent runs beside one vault: its checker, in a sandbox of its own that reaches no address, and the
// store's writer. Both end with this object. If the checker ends first, the vault halts at its next offer.
class CheckerProcess {
 public:
  struct Setting {
    std::filesystem::path genesis;
    std::filesystem::path store;
    u64 max_bytes_per_second = 0;
    bool guards_network = false;
  };

  // `image` is a vault's program, in another layout than the vault's own.
  static Expected<std::unique_ptr<CheckerProcess>> start(LogicLoop& loop, const Sandbox& sandbox,
                                                         const Image& image, const Setting& setting);
  ~CheckerProcess();

  const Inmate& inmate() const { return *inmate_; }
  // It may wait a moment for the sandbox, which can be slower than the vault's.
  Expected<> limit(const ResourceLimits& limits) const;
  // For the vault's cell. They must be closed here once it has started.
  std::vector<Descriptor> take_vaults_lanes() { return std::move(vaults_lanes_); }

 private:
  CheckerProcess(const Setting& setting, NetworkGuard network);

  WriterService writer_;
  NetworkGuard network_;
  std::optional<Inmate> inmate_;
  std::optional<LogRelay> log_;
  std::vector<Descriptor> vaults_lanes_;
};

}  // namespace keelhold
