#pragma once

#include "base/files.hpp"
#include "warden/shell/config.hpp"

namespace keelhold {

// A warden's key has this name until its first start, which writes its state and then renames it to "key". So
// a key whose state has been lost can never begin again, and sign what it has signed before.
inline constexpr const char* unused_key_name = "key.new";

// The first disks are written, and later looked for, by the hosts' places in the configuration. Until the
// warden has a state, only the genesis file says what those were.
Expected<> check_first_hosts(const Cluster& cluster, const WardenConfig& config);

// The warden's key. `files` are those in `home`.
Expected<SigningKey> take_office(const Cluster& cluster, const WardenConfig& config,
                                 const std::filesystem::path& home, Files& files);

}  // namespace keelhold
