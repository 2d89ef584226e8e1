#include "cluster/withdrawn_numbers.hpp"

#include "os/cluster_files.hpp"

namespace keelhold {
namespace {

std::filesystem::path file_in(const ClusterDirectory& directory) {
  return directory.root() / "withdrawn-numbers";
}

}  // namespace

Expected<WithdrawnNumbers> load_withdrawn_numbers(const Cluster& cluster, const ClusterDirectory& directory) {
  WithdrawnNumbers none{.cluster = cluster.id(), .terms = std::vector<Term>(cluster.seats())};
  if (!std::filesystem::exists(file_in(directory))) return none;
  const auto bytes = load_file(file_in(directory), 16 * kib);
  KEELHOLD_TRY(bytes);
  auto noted = decode<WithdrawnNumbers>(*bytes);
  // No motion outlives a recovery.
  if (noted && noted->cluster != cluster.id()) return none;
  if (noted && noted->terms.size() == cluster.seats()) return noted;
  return failure("{} is damaged: remove it, and submit or withdraw each withdrawal that is still on its way",
                 file_in(directory).string());
}

Expected<> note_withdrawn_numbers(const Cluster& cluster, const ClusterDirectory& directory,
                                  const WithdrawnNumbers& taken) {
  auto noted = load_withdrawn_numbers(cluster, directory);
  KEELHOLD_TRY(noted);
  noted->delegation = std::max(noted->delegation, taken.delegation);
  noted->address_list = std::max(noted->address_list, taken.address_list);
  for (std::size_t seat = 0; seat < taken.terms.size(); ++seat)
    noted->terms[seat] = std::max(noted->terms[seat], taken.terms[seat]);
  return store_file(file_in(directory), encode(*noted), Readers::everyone);
}

}  // namespace keelhold
