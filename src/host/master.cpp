#include "host/master.hpp"

#include "base/record.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "warden";

struct StoredWarden {
  Digest cluster{};
  Appointment warden;
};

}  // namespace

Expected<Master> Master::load(const Cluster& cluster, Seat seat, Files& home) {
  const Appointment listed = warden_of(cluster, cluster.wardens().list, seat);
  const auto names = home.list();
  KEELHOLD_TRY(names);
  if (std::ranges::count(*names, file_name) == 0)
    KEELHOLD_TRY(write_mirrored(home, file_name, encode(StoredWarden{cluster.id(), listed})));
  // An earlier agent may have died before it had made the name durable.
  KEELHOLD_TRY(home.sync_names());
  const auto file = load_record<StoredWarden>(home, file_name, 1 * kib);
  if (!file) return in_context("cannot read which warden this host obeys", file.error());
  const std::optional<StoredWarden>& stored = file->value;
  if (!stored || stored->cluster != cluster.id() || stored->warden.seat != seat) {
    return failure(
        "this host's file `{}` is damaged, or another seat's: put the present warden-list, if there is one, "
        "beside the genesis file, and then remove it",
        file_name);
  }
  return Master(cluster, std::ranges::max(stored->warden, listed, {}, &Appointment::term), home);
}

bool Master::admits(const PublicKey& key, ByteView hello) {
  const auto said = decode<WardenHello>(hello);
  if (!said || said->cluster != cluster_.id()) return false;
  const SignedWardenList& shown = said->wardens;
  const Appointment claimed = warden_of(cluster_, shown.list, warden_.seat);
  if (claimed.key != key) return false;
  if (claimed == warden_) return true;
  if (claimed.term <= warden_.term || !is_authentic(cluster_, shown)) return false;
  warden_ = claimed;
  is_saved_ = false;
  return true;
}

Expected<> Master::save() {
  if (is_saved_) return {};
  KEELHOLD_TRY(overwrite_mirrored(home_, file_name, encode(StoredWarden{cluster_.id(), warden_})));
  is_saved_ = true;
  return {};
}

}  // namespace keelhold
