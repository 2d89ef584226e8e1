#include "consensus/batch_authenticator.hpp"

#include "protocol/gateway_command.hpp"

namespace keelhold {
namespace {

constexpr Duration least_check_patience = 4ms;
constexpr Duration excused_for = 2s;
constexpr std::size_t requests_per_check = 8;
constexpr int checks_per_seat = 4;
constexpr std::size_t requests_read_ahead = 4;

std::vector<u32> find_untagged(const Batch& batch, const TagKeys& keys) {
  std::vector<u32> untagged;
  std::array<Request, requests_read_ahead> ahead;
  u32 read = 0;
  for (u32 index = 0; index < batch.size(); ++index) {
    for (; read < batch.size() && read < index + ahead.size(); ++read) {
      batch.read(read, ahead[read % ahead.size()]);
      keys.prefetch_key_for(ahead[read % ahead.size()]);
    }
    const Request& request = ahead[index % ahead.size()];
    if (!keys.authenticates(request, batch.request_digest(index))) untagged.push_back(index);
  }
  return untagged;
}

using Authenticity = Lane::Authenticity;

}  // namespace

bool may_write(const Request& request) {
  const auto* from_gateway = std::get_if<GatewayRequest>(&request);
  return from_gateway != nullptr && may_write(from_gateway->command);
}

bool may_write(const Batch& batch) {
  Request request;
  for (u32 index = 0; index < batch.size(); ++index) {
    batch.read(index, request);
    if (may_write(request)) return true;
  }
  return false;
}

// Tags usually settle it. If not: among f + 1 seats that list a batch, one is honest, so the first honest
// seat to list it authenticated it. f + 1 seats check the signatures at once. The rest wait for their word,
// and check only if it does not come.
Time BatchAuthenticator::authenticate(Lane::Held& held, bool is_full, Duration slot) {
  if (!held.untagged) held.untagged = find_untagged(*held.batch, context_.tag_keys);
  const Tip tip = held.batch->tip();
  if (is_full && !held.writes) held.writes = may_write(*held.batch);
  const bool has_room = !is_full || !*held.writes;
  if ((has_room && held.untagged->empty()) ||
      summaries_.vouchers(tip).count() >= context_.cluster.weak_quorum()) {
    held.authenticity = Authenticity::authentic;
    return never;
  }
  if (!has_room) return never;
  if (held.authenticity == Authenticity::checking) {
    check_signatures(held);
    return never;
  }

  const Time now = context_.now();
  const std::vector<Seat> checkers = checkers_of(tip.lane.seat);
  if (std::ranges::find(checkers, context_.seat()) == checkers.end()) {
    // A checker may take a slot to start, and another to tell this replica.
    const Time overdue =
        held.arrived + least_check_patience + 2 * slot + 2 * context_.gauge.delay() + 3 * check_time_;
    if (now < overdue) return overdue;
    for (const Seat checker : checkers) {
      if (!summaries_.seat_lists(checker, tip)) excused_until_[checker] = now + excused_for;
    }
  }
  held.authenticity = Authenticity::checking;
  held.checking_since = now;
  check_signatures(held);
  return never;
}

// The f + 1 seats from the lane's own on, passing over those that are silent or were late.
std::vector<Seat> BatchAuthenticator::checkers_of(Seat owner) const {
  const Cluster& cluster = context_.cluster;
  std::vector<Seat> checkers;
  for (std::size_t step = 0; step < cluster.seats() && checkers.size() < cluster.weak_quorum(); ++step) {
    const auto seat = static_cast<Seat>((owner + step) % cluster.seats());
    const bool dependable = excused_until_[seat] <= context_.now() && !summaries_.is_silent(seat);
    if (seat == context_.seat() || dependable) checkers.push_back(seat);
  }
  return checkers;
}

// A few at a time for each seat, so that no seat's lanes can take all the processors or leave a backlog.
void BatchAuthenticator::check_signatures(Lane::Held& held) {
  const Tip tip = held.batch->tip();
  const auto is_of_seat = [&](const auto& entry) { return entry.second.batch.lane.seat == tip.lane.seat; };
  while (held.checks_begun < held.untagged->size() &&
         std::ranges::count_if(checks_, is_of_seat) < checks_per_seat) {
    const auto rest = std::span(*held.untagged).subspan(held.checks_begun);
    const auto share = rest.first(std::min(requests_per_check, rest.size()));
    held.checks_begun += share.size();
    checks_[context_.effects.check(held.batch, {share.begin(), share.end()})] = {tip, share.size()};
  }
}

void BatchAuthenticator::on_checked(CheckId id, std::optional<u32> forged, std::map<LaneId, Lane>& lanes) {
  const auto check = checks_.extract(id);
  if (check.empty()) return;
  const Tip& tip = check.mapped().batch;
  Lane::Held* found = lanes.at(tip.lane).find_held(tip);
  if (found == nullptr) return;
  Lane::Held& held = *found;
  if (held.authenticity != Authenticity::checking) return;
  if (forged) {
    held.authenticity = Authenticity::forged;
    held.forged_index = *forged;
    return;
  }
  held.checks_passed += check.mapped().requests;
  KEELHOLD_ASSERT(held.checks_passed <= held.checks_begun);
  if (held.checks_passed < held.untagged->size()) return;
  held.authenticity = Authenticity::authentic;
  check_time_ += (context_.now() - held.checking_since - check_time_) / 8;
}

}  // namespace keelhold
