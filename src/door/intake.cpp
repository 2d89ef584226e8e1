#include "door/intake.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Checking a signature weighs about as much as carrying this many bytes.
constexpr std::size_t signature_cost = 1 * kib;
// Some 28,000 single transfers: enough for any leader change, little enough to clear in a second or so.
constexpr std::size_t door_share = 32 * mib;
constexpr std::size_t gateway_share = 2 * mib;
// A few requests that are not large, however much the institution's other gateways have queued.
constexpr std::size_t least_gateway_share = 24 * kib;

// Past the fair queue it is first come, first served, so little is let past at a time.
constexpr std::size_t most_checking = 128;
constexpr std::size_t most_let_in_bytes = 2 * limits::batch_bytes;
// All wait behind what is in the lane. An institution that floods keeps its own backlog in the queue instead.
constexpr std::size_t window_bytes = 128 * kib;
constexpr std::size_t requests_per_job = 8;
constexpr Duration check_gap = 400us;

// A request waits only behind others of about its own size. Medium is what a busy gateway sends once it is
// kept waiting.
enum Size : u32 { small, medium, large };

Size size_of(std::size_t cost) {
  return cost <= 2 * signature_cost ? small : cost <= 8 * signature_cost ? medium : large;
}

constexpr std::size_t batch_overhead_bytes = 128;

// A read is much shorter than a transfer, and as much work.
static_assert(limits::batch_bytes / sizeof(Transfer) <= limits::batch_operations);
std::size_t cost_of(const Request& request) {
  return signature_cost + std::max(encoded_size(request), operation_count(request) * sizeof(Transfer));
}

std::size_t bytes_of(const Intake::Item& item) {
  return item.cost - signature_cost;
}

}  // namespace

bool Intake::admit(Sender sender, Request request, const Digest& digest) {
  const std::size_t cost = cost_of(request);
  if (cost > limits::to_door_bytes + signature_cost || !has_share(sender, cost)) return false;
  Item item{std::move(request), digest, cost, sender.institution};
  if (waiting_.empty() && has_room() && under_way_bytes_[sender.institution] < window_bytes) {
    let_in(std::move(item));
  } else {
    waiting_.push(std::move(item), sender.institution, size_of(cost), sender.gateway);
  }
  return true;
}

bool Intake::has_share(Sender sender, std::size_t cost) const {
  const auto* institution = waiting_.find(sender.institution);
  if (institution == nullptr) return true;
  // One share is always left over for an institution that has nothing waiting yet.
  const std::size_t share = door_share / (waiting_.flow_count() + 1);
  std::size_t own = 0;
  std::size_t flows = 0;
  for (const Size size : {small, medium, large}) {
    const auto* gateways = institution->find(size);
    if (gateways == nullptr) continue;
    own += gateways->cost_of(sender.gateway);
    flows += gateways->flow_count();
  }
  if (waiting_.cost() >= 2 * door_share) return false;
  if (own + cost <= least_gateway_share) return true;
  const bool is_full = institution->cost() >= 2 * share;
  const bool takes_more_than_its_part = institution->cost() >= share && own >= share / flows;
  return !is_full && !takes_more_than_its_part && own < gateway_share;
}

bool Intake::has_room() const {
  return unchecked_.size() + checking_ < most_checking && let_in_bytes_ < most_let_in_bytes;
}

void Intake::let_in(Item item) {
  let_in_bytes_ += bytes_of(item);
  enter_window(item);
  const auto* from_gateway = std::get_if<GatewayRequest>(&item.request);
  const bool needs_check = from_gateway == nullptr || !is_within_limits(cluster_, *from_gateway) ||
                           suspects_.contains(*item.institution);
  (needs_check ? unchecked_ : ready_).push_back(std::move(item));
}

void Intake::repack(const std::vector<SharedBatch>& batches) {
  if (batches.empty()) return;
  std::deque<Item> later = std::exchange(ready_, {});
  for (const SharedBatch& batch : batches) {
    for (const Request& request : batch->requests()) {
      ready_.push_back({request, request_digest(request), cost_of(request)});
      let_in_bytes_ += bytes_of(ready_.back());
    }
  }
  std::ranges::move(later, std::back_inserter(ready_));
}

// All that was taken on trust has its signature checked, which finds every forgery and whose it is.
void Intake::take_back(const std::vector<SharedBatch>& abandoned) {
  std::map<Digest, InstitutionId> senders;
  for (const Packed& packed : packed_) senders[packed.digest] = packed.institution;
  repack(abandoned);
  for (Item& item : std::exchange(ready_, {})) {
    if (const auto sender = senders.find(item.digest); !item.institution && sender != senders.end()) {
      item.institution = sender->second;
      enter_window(item);
    }
    unchecked_.push_back(std::move(item));
  }
}

Time Intake::poll(LaneWriter& lane, const IsWanted& is_wanted) {
  if (const auto abandoned = lane.restart_if_held_up(); !abandoned.empty()) take_back(abandoned);
  for (; !packed_.empty() && packed_.front().place <= lane.executed(); packed_.pop_front()) {
    leave_window(packed_.front().institution, packed_.front().bytes);
  }
  while (waiting_.can_pop() && has_room()) let_in(waiting_.pop());
  if (!ready_.empty() && lane.next_batch_at() <= runtime_.now()) pack(lane, is_wanted);
  while (waiting_.can_pop() && has_room()) let_in(waiting_.pop());
  return std::min(start_checks(), ready_.empty() ? never : lane.next_batch_at());
}

void Intake::pack(LaneWriter& lane, const IsWanted& is_wanted) {
  std::vector<Request> requests;
  requests.reserve(ready_.size());
  const LaneWriter::Place place = lane.next_place();
  std::size_t bytes = batch_overhead_bytes;
  for (; !ready_.empty() && bytes + bytes_of(ready_.front()) <= limits::batch_bytes; ready_.pop_front()) {
    Item& item = ready_.front();
    if (!is_wanted(item, place)) {
      drop(item);
      continue;
    }
    let_in_bytes_ -= bytes_of(item);
    if (item.institution) packed_.push_back({place, item.digest, *item.institution, bytes_of(item)});
    bytes += bytes_of(item);
    requests.push_back(std::move(item.request));
  }
  if (!requests.empty()) cut_.push_back(lane.add(requests));
}

void Intake::enter_window(const Item& item) {
  std::size_t& under_way = under_way_bytes_[*item.institution];
  under_way += bytes_of(item);
  if (under_way >= window_bytes) waiting_.hold(*item.institution);
}

void Intake::leave_window(InstitutionId institution, std::size_t bytes) {
  std::size_t& under_way = under_way_bytes_[institution];
  under_way -= bytes;
  if (under_way < window_bytes) waiting_.release(institution);
}

void Intake::drop(const Item& item) {
  let_in_bytes_ -= bytes_of(item);
  if (item.institution) leave_window(*item.institution, bytes_of(item));
}

Time Intake::start_checks() {
  if (unchecked_.empty()) return never;
  if (runtime_.now() < checks_started_at_ + check_gap) return checks_started_at_ + check_gap;
  checks_started_at_ = runtime_.now();
  while (!unchecked_.empty()) {
    std::vector<Item> items;
    for (; !unchecked_.empty() && items.size() < requests_per_job; unchecked_.pop_front()) {
      items.push_back(std::move(unchecked_.front()));
    }
    checking_ += items.size();
    check(std::move(items));
  }
  return never;
}

void Intake::check(std::vector<Item> items) {
  using Checked = std::vector<std::pair<Item, bool>>;
  runtime_.run(
      Queue::compute,
      [&cluster = cluster_, items = std::move(items)]() mutable {
        Checked checked;
        for (Item& item : items) {
          const bool authentic = is_authentic(cluster, item.request);
          checked.emplace_back(std::move(item), authentic);
        }
        return checked;
      },
      [this](Checked checked) {
        checking_ -= checked.size();
        for (auto& [item, authentic] : checked) {
          if (authentic) {
            ready_.push_back(std::move(item));
          } else {
            if (item.institution) suspects_.insert(*item.institution);
            drop(item);
            on_forged_(item.digest);
          }
        }
      });
}

}  // namespace keelhold
