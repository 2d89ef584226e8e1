#pragma once

#include <filesystem>
#include <functional>

#include "os/descriptor.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// The gateways of a cluster directory, which `transfer` and `bench` take turns to act as.
//
// A run of bench keeps no outbox. It sets aside a whole block of ids for every gateway with one synced write,
// so that not even a killed run's ids are used again. The block before it is left to `transfer`.
class LocalGateways {
 public:
  static constexpr TransferId ids_per_block = 10'000'000'000;

  static Expected<LocalGateways> open(const std::filesystem::path& cluster_directory);
  // On a member's own machine, where the directory need hold only the genesis file.
  static Expected<LocalGateways> open(const std::filesystem::path& directory, GatewayId gateway,
                                      const SigningKey& key);

  const Cluster& cluster() const { return cluster_; }
  std::size_t count() const { return seeds_.size(); }
  Expected<SigningKey> key(GatewayId gateway) const;
  // The last gateway of the institution that the account had in the opening.
  Expected<GatewayId> default_for(AccountId account) const;

  const std::filesystem::path& state_directory() const { return state_directory_; }
  std::filesystem::path outbox_file(GatewayId gateway) const;

  // Two processes that sent transfers as one gateway would void each other's ids. This keeps others from
  // doing so until the descriptor is closed, and waits up to `patience` for them to finish.
  Expected<Descriptor> claim(GatewayId first, std::size_t count, Duration patience) const;

  // Whether this gateway serves the requests that name none. In a directory that has the opening's keys, as
  // `up` makes it, each institution's first gateway to ask does, for good. Anywhere else none does.
  Expected<bool> claim_unnamed_requests(GatewayId gateway) const;

  // Above every block that was set aside.
  Expected<TransferId> lowest_free_id() const;
  // The first id of a new block.
  Expected<TransferId> reserve_block() const;
  // For when the cluster knows of higher ids than this directory did: sets aside a block from `id` on.
  Expected<> reserve_from(TransferId id) const;

 private:
  LocalGateways(Cluster cluster, std::filesystem::path state_directory)
      : cluster_(std::move(cluster)), state_directory_(std::move(state_directory)) {}

  static Expected<LocalGateways> open_without_keys(const std::filesystem::path& directory);

  Expected<Descriptor> lock(u64 first_byte, u64 bytes, Duration patience) const;
  Expected<TransferId> raise_lowest_free_id(const std::function<TransferId(TransferId)>& raise) const;

  Cluster cluster_;
  bool has_all_keys_ = false;
  GatewayId first_ = 0;  // whose seed is the first
  std::vector<KeySeed> seeds_;
  std::filesystem::path state_directory_;
};

}  // namespace keelhold
