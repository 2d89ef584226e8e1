#include "replica/door_feed.hpp"

namespace keelhold {
namespace {

// A door can use a header only if f + 1 seats send it the same one. So which headers go to idle doors follows
// from the blocks: the first in each span of agreed time, and some more in case that time stands still.
constexpr Duration header_span = beat;
constexpr u64 header_blocks = 64;
// While no block is made, doors need the last header signed under whatever leases are live.
constexpr Duration idle_header_interval = 2 * beat;
// In case a message was lost.
constexpr Duration repeat_interval = 500ms;
// So that the news fits in a message, whatever the leases carry.
constexpr std::size_t doors_in_news_max = 256;
// A seat's doors can fetch 60,000 gateways at once, and half a million a second after that.
constexpr Duration page_cost = 2ms;
constexpr Duration page_burst = 64 * page_cost;

RegistryPage page_of(u32 number, const Executor& state) {
  RegistryPage page{number};
  const u64 first = u64{number} * gateways_per_page;
  for (u64 gateway = first; gateway < std::min(first + gateways_per_page, state.gateway_count()); ++gateway)
    page.gateways.push_back(state.gateway(static_cast<GatewayId>(gateway)));
  return page;
}

bool is_door(const Lease& lease) {
  return lease.terms.role == Role::door;
}

}  // namespace

DoorFeed::DoorFeed(const Process& process, PeerLinks& links, Attestations& attestations)
    : process_(process),
      links_(links),
      attestations_(attestations),
      fetch_quotas_(process.cluster.seats(), Allowance(page_burst)) {}

template <class Predicate>
std::vector<PeerId> DoorFeed::writers_where(Predicate is_wanted) const {
  std::vector<PeerId> found;
  for (const auto& [peer, lease] : writers_) {
    if (is_wanted(lease)) found.push_back(peer);
  }
  return found;
}

std::vector<PeerId> DoorFeed::doors() const {
  return writers_where(is_door);
}

void DoorFeed::on_writer_up(PeerId peer, const Lease& lease, const Executor* state) {
  writers_[peer] = lease;
  if (!is_door(lease)) return;
  have_doors_changed_ = true;
  if (state == nullptr) return;
  // First, since what follows lets the door open.
  if (is_full_) links_.send_to(peer, ClusterNews{.wardens = process_.verifier.wardens(), .is_full = true});
  links_.send_to(peer, signed_header(state->height()));
  links_.send_to(peer, registry_index(*state));
}

void DoorFeed::on_writer_down(PeerId peer) {
  have_doors_changed_ = have_doors_changed_ || find_door(peer) != nullptr;
  writers_.erase(peer);
}

const Lease* DoorFeed::find_door(PeerId peer) const {
  const auto found = writers_.find(peer);
  return found != writers_.end() && is_door(found->second) ? &found->second : nullptr;
}

void DoorFeed::send_to_writers(SeatSet seats, const EpochTerms& terms, const PeerMessage& message) {
  const auto writes = [&](const Lease& lease) {
    return seats[lease.terms.seat] && (is_door(lease) || terms.has_member(lease));
  };
  links_.send(writers_where(writes), message);
}

BlockResults DoorFeed::signed_header(Height height) {
  Attestation own = attestations_.attestation(height);
  return {std::move(own.header), own.signature};
}

void DoorFeed::on_executed(Execution& execution, LaneTimes times, const Executor& state, bool is_recent) {
  const BlockHeader& header = state.chain().header;
  const auto span_of = [](Time time) { return time.time_since_epoch() / header_span; };
  const bool begins_span = span_of(std::exchange(last_block_time_, header.time)) != span_of(header.time);
  executed_at_ = process_.now();
  if (is_recent) {
    send_results(execution, std::move(times), state.chain(),
                 begins_span || execution.ends_epoch || header.height.value % header_blocks == 0);
  }

  for (const GatewayId gateway : execution.gateways_named) {
    if (gateway / gateways_per_page < pages_.size()) pages_[gateway / gateways_per_page].reset();
  }
  const std::pair operators(state.ledger_version(), state.delegation().number);
  const bool has_news =
      std::exchange(operators_told_, operators) != operators || !execution.gateways_named.empty();
  if (!has_news || !is_recent) return;
  if (const auto all = doors(); !all.empty()) links_.send(all, registry_index(state));
}

void DoorFeed::send_results(Execution& execution, LaneTimes times, const Chain& chain,
                            bool is_for_all_doors) {
  const EpochTerms& terms = execution.ends_epoch ? *chain.previous_terms : chain.terms;
  PeerMessage message = signed_header(chain.header.height);
  auto& results = std::get<BlockResults>(std::get<DoorLinkMessage>(message));
  for (LaneResults& own : execution.lanes) {
    const auto writes = [&](const Lease& lease) {
      return LaneId{lease.terms.seat, lease.terms.slot} == own.lane &&
             (is_door(lease) || terms.has_member(lease));
    };
    results.range = std::move(own.range);
    results.times = times[own.lane];
    links_.send(writers_where(writes), message);
  }
  if (!is_for_all_doors) return;
  const auto is_idle = [&](const Lease& lease) {
    const LaneId lane{lease.terms.seat, lease.terms.slot};
    return is_door(lease) && std::ranges::count(execution.lanes, lane, &LaneResults::lane) == 0;
  };
  results.range = {};
  results.times.clear();
  if (const auto idle = writers_where(is_idle); !idle.empty()) links_.send(idle, message);
}

RegistryIndex DoorFeed::registry_index(const Executor& state) {
  pages_.resize((state.gateway_count() + gateways_per_page - 1) / gateways_per_page);
  RegistryIndex index{state.height(), {}, {state.ledger_version()}, {state.delegation()}};
  for (u32 number = 0; number < pages_.size(); ++number) {
    if (!pages_[number]) pages_[number] = digest_of(page_of(number, state));
    index.pages.push_back(*pages_[number]);
  }
  return index;
}

void DoorFeed::on_fetch(PeerId door, const FetchRegistryPage& fetch, const Executor& state) {
  const Lease* lease = find_door(door);
  if (lease == nullptr || !fetch_quotas_[lease->terms.seat].allows(process_.now())) return;
  fetch_quotas_[lease->terms.seat].spend(process_.now(), page_cost);
  links_.send_to(door, page_of(fetch.number, state));
}

void DoorFeed::on_beat(const Executor& state) {
  const Time now = process_.now();
  const std::vector<PeerId> all = doors();
  if (all.empty()) return;
  if (executed_at_ + idle_header_interval <= now) {
    executed_at_ = now;
    links_.send(all, signed_header(state.height()));
  }
  const bool is_repeat_due = repeated_at_ + repeat_interval <= now;
  if (is_repeat_due) {
    repeated_at_ = now;
    links_.send(all, registry_index(state));
  }
  const bool has_new_wardens = wardens_told_ != process_.verifier.wardens();
  if (is_repeat_due || has_new_wardens || have_doors_changed_) send_news(is_repeat_due || has_new_wardens);
}

void DoorFeed::send_news(bool to_other_seats) {
  have_doors_changed_ = false;
  wardens_told_ = process_.verifier.wardens();
  ClusterNews news{.wardens = wardens_told_, .is_full = is_full_};
  const auto doors_of = [&](bool own_seat) {
    return writers_where([&](const Lease& lease) {
      return is_door(lease) && (lease.terms.seat == process_.seat()) == own_seat;
    });
  };
  // Two lists that do not know of each other have no single successor, and a door must hear of both.
  for (Seat seat = 0; to_other_seats && seat < process_.cluster.seats(); ++seat) {
    const SignedWardenList& list = process_.verifier.news_of(seat);
    if (!wardens_told_.list.covers(list.list))
      links_.send(doors(), ClusterNews{.wardens = list, .is_full = is_full_});
  }
  if (to_other_seats) links_.send(doors_of(false), news);
  news.quorum_delay = process_.gauge.delay();
  for (const PeerId door : doors()) {
    if (news.doors.size() < doors_in_news_max) news.doors.push_back(writers_.at(door));
  }
  links_.send(doors_of(true), news);
}

}  // namespace keelhold
