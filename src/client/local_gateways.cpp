#include "client/local_gateways.hpp"

#include <unistd.h>

#include <set>

#include "os/cluster_files.hpp"
#include "os/private_files.hpp"

namespace keelhold {

Expected<LocalGateways> LocalGateways::open_without_keys(const std::filesystem::path& directory) {
  auto cluster = load_cluster(directory / "genesis");
  KEELHOLD_TRY(cluster);
  // One that is damaged, or is an earlier cluster's, is only a hint that is lost.
  if (const auto saved = load_address_list(directory / gateway_state_name)) cluster->learn(*saved);
  return LocalGateways(std::move(*cluster), directory / gateway_state_name);
}

// A command that only reads may have no right to write here, and then the state directory is not its own.
void LocalGateways::save(const SignedAddressList& addresses, Runtime& runtime) const {
  if (::access(state_directory_.c_str(), W_OK) != 0) return;
  if (const auto saved = store_file(state_directory_ / address_list_name, encode(addresses), Readers::owner);
      !saved)
    runtime.warn("cannot save where the doors are: {}", saved.error().message);
}

Expected<> LocalGateways::make_state_directory() const {
  return make_private_directory(state_directory_);
}

Expected<LocalGateways> LocalGateways::open(const std::filesystem::path& cluster_directory) {
  auto local = open_without_keys(cluster_directory);
  KEELHOLD_TRY(local);
  auto seeds = load_key_seeds(cluster_directory / "keys" / "gateways");
  KEELHOLD_TRY(seeds);
  local->seeds_ = std::move(*seeds);
  return local;
}

Expected<LocalGateways> LocalGateways::open(const std::filesystem::path& directory, GatewayId gateway,
                                            const SigningKey& key) {
  auto local = open_without_keys(directory);
  KEELHOLD_TRY(local);
  local->first_ = gateway;
  local->seeds_ = {key.seed()};
  return local;
}

Expected<SigningKey> LocalGateways::key(GatewayId gateway) const {
  if (gateway < first_ || gateway - first_ >= count())
    return failure("there is no key for gateway {}: the directory has {}", gateway, count());
  return SigningKey(seeds_[gateway - first_]);
}

Expected<GatewayId> LocalGateways::default_for(AccountId account) const {
  const Opening& opening = cluster_.genesis().opening;
  const auto institution = static_cast<InstitutionId>(account % opening.institutions);
  if (institution >= opening.gateways) return failure("institution {} has no gateway", institution);
  return opening.gateways - 1 - (opening.gateways - 1 - institution) % opening.institutions;
}

EnvelopeKeys::Load LocalGateways::envelope_keys(Runtime& runtime) const {
  return [&runtime, directory = envelope_key_directory(), warned = std::set<std::string>()]() mutable {
    const auto warn = [&](const std::string& why) {
      if (warned.insert(why).second) runtime.warn("an envelope key may be missing: {}", why);
    };
    EnvelopeKeys::Loaded loaded;
    std::error_code error;
    for (std::filesystem::directory_iterator file(directory, error), end; !error && file != end; file.increment(error)) {
      if (const auto key = load_key(file->path())) {
        loaded.keys.push_back(*key);
      } else {
        warn(key.error().message);
        if (std::error_code unknown; key.error().unreadable && !file->is_directory(unknown)) loaded.may_lack_some = true;
      }
    }
    if (error) warn(fmt::format("cannot read {}: {}", directory.string(), error.message()));
    if (error && error != std::errc::no_such_file_or_directory) loaded.may_lack_some = true;
    return loaded;
  };
}

std::filesystem::path LocalGateways::outbox_file(GatewayId gateway) const {
  return state_directory_ / fmt::format("outbox-{}.sqlite", gateway);
}

}  // namespace keelhold
