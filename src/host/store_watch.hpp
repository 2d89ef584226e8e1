#pragma once

#include "host/store_identity.hpp"

namespace keelhold {

// Keeps looking at a vault host's store, whether or not a vault runs there. It has a thread of its own, for
// which nobody ever waits, since a store can hang.
class StoreWatch {
 public:
  struct Sight {
    // Counts the times that the store has gone, or become another. A vault must not outlast its generation.
    u64 generation = 0;
    std::optional<AdoptedStore> store;
    std::string trouble;  // without either, the first look has not ended
  };

  StoreWatch(const Cluster& cluster, const AgentConfig& config, const std::filesystem::path& home);
  StoreWatch(const StoreWatch&) = delete;
  ~StoreWatch();

  Sight sight() const;
  // A vault of that generation has found the whole journal in the store.
  void note_filled(u64 generation);
  void note_report(const VaultReport& report);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
};

}  // namespace keelhold
