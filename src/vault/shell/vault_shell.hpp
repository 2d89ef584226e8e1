#pragma once

#include "net/leased_process.hpp"
#include "vault/shell/channels.hpp"
#include "vault/vault.hpp"

namespace keelhold {

// A vault in a real process. Its directory is the seat's store, which it can only read.
class VaultShell {
 public:
  VaultShell(LeasedProcess& process, PeerLinks& peers);

  Vault& vault() { return vault_; }
  StoreReader& store() { return *store_; }

 private:
  std::unique_ptr<StoreReader> store_;
  CallLanes to_checker_;
  CallLanes to_writer_;
  RemoteIntake intake_;
  Vault vault_;
};

}  // namespace keelhold
