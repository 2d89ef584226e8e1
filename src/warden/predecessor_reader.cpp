#include "warden/predecessor_reader.hpp"

#include <ranges>

#include "base/record.hpp"

namespace keelhold {
namespace {

// For further agents, or the state itself, once most agents have answered.
constexpr Duration read_timeout = 3s;

}  // namespace

PredecessorReader::PredecessorReader(const WardenSettings& settings, Runtime& runtime, WardenLinks& links,
                                     Verifier& verifier, WardenState& state)
    : settings_(settings),
      runtime_(runtime),
      links_(links),
      verifier_(verifier),
      state_(state),
      is_done_(state.term == 0 || state.generation != 1 || state.unsurveyed.empty()) {}

void PredecessorReader::on_report(HostId host, const WardenRecord& record) {
  if (is_done_ || host >= settings_.hosts.size() || settings_.hosts[host].role == Role::door) return;
  heard_.insert(host);
  if (record.term >= state_.term || !is_genuine(record, settings_.seat, verifier_)) return;
  with_record_.insert(host);
  if (std::tie(record.term, record.generation) > std::tie(latest_.term, latest_.generation)) {
    latest_ = record;
    latest_.contents.clear();
  }
  if (record.state != latest_.state || !latest_.contents.empty()) return;
  if (sha256({record.contents}) == record.state) {
    latest_.contents = record.contents;
  } else if (asked_.insert(host).second) {
    links_.send_to_agent(host, AskState{});
  }
}

bool PredecessorReader::poll() {
  // A later state of this warden's own has what it inherited.
  is_done_ = is_done_ || state_.generation != 1;
  if (is_done_) return true;
  const auto are_most = [&](const std::set<HostId>& hosts, std::size_t pool) {
    return is_majority(settings_, pool, [&](HostId host) { return hosts.contains(host); });
  };
  if (give_up_at_ == never && are_most(heard_, state_.hosts)) give_up_at_ = runtime_.now() + read_timeout;
  const auto earlier = decode_stored<WardenState>("it", latest_.contents);
  if (earlier && check_belongs(*earlier, settings_) && are_most(with_record_, earlier->hosts)) {
    inherit(*earlier);
    is_done_ = true;
  } else if (runtime_.now() >= give_up_at_) {
    runtime_.warn("too few agents have the last warden's state, so none of its replicas can be resumed");
    is_done_ = true;
  }
  return is_done_;
}

// A thief may have written that state. The seat then counts as faulty until all these disks are given up.
void PredecessorReader::inherit(const WardenState& earlier) {
  std::vector<InheritedDisk> kept = earlier.inherited;
  for (const ReplicaDisk& one : earlier.replicas) {
    if ((one.seated || one.offered) && one.disk.leased && !one.outlived && !one.disk.is_ordered_to<Wipe>())
      kept.push_back({one.disk.incarnation, one.disk.place});
  }
  for (const InheritedDisk& one : kept | std::views::reverse) {
    const auto [host, bay] = one.place;
    if (host < settings_.hosts.size() && bay < settings_.hosts[host].bays &&
        term_of(one.incarnation) < state_.term &&
        std::ranges::count(state_.inherited, one.place, &InheritedDisk::place) == 0)
      state_.inherited.push_back(one);
  }
}

}  // namespace keelhold
