#include "bench/assignment.hpp"

#include <map>

namespace keelhold::bench {
namespace {

// Linux shares the processors among sessions, and each replica has one. In a single session, these threads
// would wait for a processor many times as long as a replica's do, and that would count as the cluster's
// wait. But each process verifies every block's header for itself, so there are no more than that calls for.
constexpr std::size_t busy_threads_per_process = 4;
// For its event loop, its rows and its log of transfers.
constexpr std::size_t files_per_driver = 8;

std::size_t divided_up(std::size_t total, std::size_t parts) {
  return (total + parts - 1) / parts;
}

}  // namespace

Assignment::Assignment(const Opening& opening, Part part, const Wishes& wishes)
    : places(opening.gateways), busy_threads(wishes.threads) {
  std::map<InstitutionId, std::vector<GatewayId>> by_member;
  for (GatewayId gateway = 0; gateway < opening.gateways; ++gateway) {
    if (part.has(gateway)) by_member[gateway % opening.institutions % members_apart_max].push_back(gateway);
  }
  const std::size_t gateways_per_driver_max = std::max<std::size_t>(
      (wishes.files_per_process - std::min(wishes.files_per_process, files_per_driver)) /
          wishes.files_per_gateway,
      1);
  for (const auto& [member, own] : by_member) {
    const std::size_t wanted =
        std::max({wishes.threads_per_member, divided_up(wishes.threads, by_member.size()),
                  divided_up(own.size(), gateways_per_driver_max)});
    const std::size_t count = std::min(wanted, own.size());
    const std::size_t first = drivers();
    gateways.resize(first + count);
    if (opening.institutions <= members_apart_max) members.resize(drivers(), member);
    for (std::size_t next = 0; next < own.size(); ++next) {
      const std::size_t driver = first + next % count;
      places[own[next]] = {static_cast<u32>(driver), static_cast<u32>(gateways[driver].size())};
      gateways[driver].push_back(own[next]);
    }
  }

  const auto have_enough_files = [&] {
    std::vector<std::size_t> files(processes);
    for (std::size_t driver = 0; driver < drivers(); ++driver)
      files[process_of(driver)] += files_per_driver + gateways[driver].size() * wishes.files_per_gateway;
    return std::ranges::max(files) <= wishes.files_per_process;
  };
  processes = std::min(divided_up(wishes.threads, busy_threads_per_process), drivers());
  while (processes < drivers() && !have_enough_files()) ++processes;
}

}  // namespace keelhold::bench
