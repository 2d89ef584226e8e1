#include "cluster/sites.hpp"

#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>
#include <map>

#include "base/text.hpp"

namespace keelhold {
namespace {

constexpr std::size_t longest_name = 40;

std::string consequence_of(const SiteLoss& loss) {
  if (loss.spare_seats > loss.hostile_seats) {
    return fmt::format("payments go on, even if {} more of the seats are down, or {} of those hostile",
                       loss.spare_seats, loss.hostile_seats);
  }
  if (loss.spare_seats > 0)
    return fmt::format("payments go on, even if {} more of the seats are down or hostile", loss.spare_seats);
  if (loss.spare_seats == 0) return "payments go on, while no other seat is down or hostile";
  return fmt::format(
      "payments STOP until it is back. If its disks are gone, {}",
      loss.keeps_every_transfer ? "the operators must run `recover`" : "saved transfers may be LOST");
}

}  // namespace

Expected<> check_sites(const std::vector<SeatPlan>& seats) {
  // The operators read these names in what they sign.
  const auto is_plain = [](u8 letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.' || letter == ' ';
  };
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    const std::string& site = seats[seat].site;
    if (site.empty() != seats.front().site.empty())
      return failure("seat {} names no site: name one for every seat, or for none", site.empty() ? seat : 0);
    if (site.size() > longest_name || !std::ranges::all_of(site, is_plain)) {
      return failure(
          "seat {}: a site's name has at most {} ASCII letters, digits, spaces, dots, dashes and underscores",
          seat, longest_name);
    }
    for (const SeatPlan& earlier : std::span(seats).first(seat)) {
      if (earlier.site != site && boost::iequals(trimmed(earlier.site), trimmed(site)))
        return failure(R"("{}" and "{}" would count as two sites: spell them alike)", earlier.site, site);
    }
  }
  return {};
}

std::vector<SiteLoss> site_losses(const Thresholds& thresholds, const std::vector<SeatPlan>& seats,
                                  const std::set<Seat>& missing) {
  std::map<std::string, std::vector<Seat>> sites;
  for (std::size_t seat = 0; seat < seats.size(); ++seat)
    sites[seats[seat].site].push_back(static_cast<Seat>(seat));
  sites.erase("");
  std::vector<SiteLoss> losses;
  for (const auto& [site, there] : sites) {
    std::set<Seat> lost = missing;
    lost.insert(there.begin(), there.end());
    const int spare = static_cast<int>(thresholds.dispensable()) - static_cast<int>(lost.size());
    losses.push_back({site, there, spare, std::clamp(spare, 0, static_cast<int>(thresholds.f())),
                      there.size() < thresholds.quorum()});
  }
  std::ranges::sort(losses, {}, [](const SiteLoss& loss) { return std::tie(loss.spare_seats, loss.site); });
  return losses;
}

std::string describe(const SiteLoss& loss) {
  return fmt::format("Without {} (seats {}), {}.", loss.site, loss.seats, consequence_of(loss));
}

nlohmann::ordered_json to_json(const std::vector<SiteLoss>& losses) {
  auto all = nlohmann::ordered_json::array();
  for (const SiteLoss& loss : losses) {
    all.push_back({{"site", loss.site},
                   {"seats", loss.seats},
                   {"payments_go_on", loss.spare_seats >= 0},
                   {"spare_seats", std::max(loss.spare_seats, 0)},
                   {"hostile_seats", loss.hostile_seats},
                   {"keeps_every_transfer", loss.keeps_every_transfer}});
  }
  return all;
}

std::vector<std::string> describe_layout(const Thresholds& thresholds, const std::vector<SeatPlan>& seats) {
  std::vector<std::string> lines{
      fmt::format("Answers are right while at most {} of the {} seats are hostile. Payments go on while at "
                  "most {} are down or "
                  "hostile.",
                  thresholds.f(), thresholds.seats(), thresholds.dispensable())};
  const std::vector<SiteLoss> losses = site_losses(thresholds, seats);
  for (const SiteLoss& loss : losses) lines.push_back(describe(loss));
  if (losses.empty()) {
    lines.emplace_back(
        "The plan names no sites. Give each seat a `site` to learn which losses it withstands.");
  } else if (losses.front().spare_seats < 0) {
    constexpr std::array words{"three", "four"};
    const std::size_t sites = (thresholds.seats() - 1) / thresholds.dispensable() + 1;
    lines.push_back(fmt::format(
        "To withstand the loss of any site, use {} or more, with at most {} of the seats in each.{}",
        words.at(sites - 3), thresholds.dispensable(),
        sites > 3 ? " With six or nine seats, three sites are enough." : ""));
  }
  return lines;
}

}  // namespace keelhold
