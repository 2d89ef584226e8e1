#pragma once

#include <array>
#include <filesystem>

#include "client/core/envelope.hpp"
#include "client/default_books.hpp"
#include "protocol/clearing.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

inline constexpr const char* gateway_state_name = "gateways";
inline constexpr const char* envelope_keys_name = "envelope-keys";
// All that gateways keep in a directory, apart from the keys with which they sign.
inline constexpr std::array gateways_own_files{gateway_state_name, envelope_keys_name, default_books_name};

// The gateways of a cluster directory. Any number of processes may act as one of them at once.
class LocalGateways {
 public:
  static Expected<LocalGateways> open(const std::filesystem::path& cluster_directory);
  // On a member's own machine, where the directory need hold only the genesis file.
  static Expected<LocalGateways> open(const std::filesystem::path& directory, GatewayId gateway,
                                      const SigningKey& key);

  const Cluster& cluster() const { return cluster_; }
  // Before the cluster is used. See Cluster::given_doors().
  void give_doors(std::vector<Address> doors) { cluster_.give_doors(std::move(doors)); }
  // For Trust::on_new_addresses. The next open() starts from that list.
  void save(const SignedAddressList& addresses, Runtime& runtime) const;
  std::size_t count() const { return seeds_.size(); }
  Expected<SigningKey> key(GatewayId gateway) const;
  // The last gateway of the institution that the account had in the opening.
  Expected<GatewayId> default_for(AccountId account) const;

  // Before anything is written there.
  Expected<> make_state_directory() const;
  const std::filesystem::path& state_directory() const { return state_directory_; }
  // For the key caches of all books and processes.
  std::filesystem::path key_cache_directory() const { return state_directory_ / "keys"; }
  // Each file there is one of the member's, as `keelhold admin make-key` writes it.
  std::filesystem::path envelope_key_directory() const { return state_directory_.parent_path() / envelope_keys_name; }
  // Warns once of each file that is no key, and goes on without it.
  EnvelopeKeys::Load envelope_keys(Runtime& runtime) const;
  // Where format 1 kept it.
  std::filesystem::path outbox_file(GatewayId gateway) const;

 private:
  LocalGateways(Cluster cluster, std::filesystem::path state_directory)
      : cluster_(std::move(cluster)), state_directory_(std::move(state_directory)) {}

  static Expected<LocalGateways> open_without_keys(const std::filesystem::path& directory);

  Cluster cluster_;
  GatewayId first_ = 0;  // whose seed is the first
  std::vector<KeySeed> seeds_;
  std::filesystem::path state_directory_;
};

}  // namespace keelhold
