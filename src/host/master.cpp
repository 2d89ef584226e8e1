#include "host/master.hpp"

#include "io/cluster_files.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

Expected<Master> Master::load(const Cluster& cluster, Seat seat, std::filesystem::path home) {
  const auto remembered = load_warden_list(home);
  KEELHOLD_TRY(remembered);
  if (!is_authentic(cluster, *remembered)) {
    return failure("{} is damaged or another cluster's: copy the present one over it",
                   (home / warden_list_name).string());
  }
  const Appointment warden =
      std::ranges::max(warden_of(cluster, remembered->list, seat),
                       warden_of(cluster, cluster.wardens().list, seat), {}, &Appointment::term);
  return Master(cluster, warden, std::move(home));
}

Expected<bool> Master::admits(const PublicKey& key, ByteView hello) {
  const auto said = decode<WardenHello>(hello);
  if (!said || said->cluster != cluster_.id()) return false;
  const SignedWardenList& shown = said->wardens;
  const Appointment claimed = warden_of(cluster_, shown.list, warden_.seat);
  if (claimed.key != key) return false;
  if (claimed == warden_) return true;
  if (claimed.term <= warden_.term || !is_authentic(cluster_, shown)) return false;
  KEELHOLD_TRY(store_file(home_ / warden_list_name, encode(shown), Readers::everyone));
  warden_ = claimed;
  return true;
}

}  // namespace keelhold
