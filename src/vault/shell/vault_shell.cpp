#include "vault/shell/vault_shell.hpp"

#include "vault/shell/bucket_lanes.hpp"

namespace keelhold {
namespace {

// Its successor gets a new checker.
std::function<void(const Error&)> halt_without(const char* other, LogicLoop& loop) {
  return [other, &loop](const Error& reason) { loop.halt(in_context(other, reason).value()); };
}

}  // namespace

VaultShell::VaultShell(LeasedProcess& process, PeerLinks& peers)
    : store_(inherited_reader(process.directory(), offer_lanes + 1,
                              halt_without("the bucket's process", process.loop()))),
      to_checker_(inherited_lanes(0, offer_lanes), halt_without("the checker", process.loop())),
      to_writer_(inherited_lanes(offer_lanes, 1), halt_without("the writer", process.loop())),
      intake_(to_checker_, to_writer_),
      vault_(process.cluster(), process.identity().seat(), process.grant().vault, process.loop(), *store_,
             intake_, peers) {}

}  // namespace keelhold
