#include "door/admission.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Past the quotas it is first come, first served, so little is let past at a time.
constexpr std::size_t checking_max = 128;
constexpr std::size_t started_bytes_max = 2 * limits::batch_bytes;
constexpr std::size_t requests_per_job = 8;
constexpr Duration check_gap = 400us;
constexpr std::size_t batch_overhead_bytes = 128;

static_assert(limits::batch_bytes / limits::min_operation_bytes <= limits::batch_operations);
std::size_t bytes_of(const Request& request) {
  return std::max(encoded_size(request), operation_count(request) * limits::min_operation_bytes);
}

// A stop order passes everything that waits, since the payments that it is meant to stop may be among them.
// So does a delegation, for a thief's orders. Its sender's quota still bounds how many do so at once.
bool is_urgent(const Request& request) {
  return stop_in(request) != nullptr || std::holds_alternative<DelegationRequest>(request);
}

}  // namespace

bool Admission::admit(const Payer& payer, Request request, const Digest& digest) {
  const std::size_t bytes = bytes_of(request);
  if (bytes > limits::to_door_bytes) return false;
  // Without a tag for each seat, replicas check the signature.
  const auto* from_gateway = std::get_if<GatewayRequest>(&request);
  const bool is_tagged = from_gateway != nullptr && from_gateway->tags.size() == cluster_.seats();
  const std::size_t cost = price::message + operation_count(request) +
                           (is_tagged && !needs_check(payer, request) ? 0 : price::signature_check);
  Quotas::Item item{{payer, cost}, std::move(request), digest};
  if (is_urgent(item.request) ? !quotas_.is_held(payer) : has_room() && quotas_.may_start(item)) {
    start(std::move(item), bytes);
  } else {
    quotas_.push(std::move(item));
  }
  return true;
}

bool Admission::has_room() const {
  return unchecked_.size() + checking_ < checking_max && started_bytes_ < started_bytes_max;
}

bool Admission::needs_check(const Payer& payer, const Request& request) const {
  const auto* from_gateway = std::get_if<GatewayRequest>(&request);
  return from_gateway == nullptr || !is_within_limits(cluster_, *from_gateway) ||
         suspects_.contains(payer.member);
}

void Admission::start(Quotas::Item item, std::size_t bytes) {
  started_bytes_ += bytes;
  const Quotas::Ticket ticket = item;
  quotas_.start(ticket);
  std::deque<Item>& next = needs_check(ticket.payer, item.request) ? unchecked_ : ready_;
  next.push_back({std::move(item.request), item.digest, bytes, ticket});
}

void Admission::start_waiting() {
  while (has_room()) {
    auto item = quotas_.pop();
    if (!item) return;
    const std::size_t bytes = bytes_of(item->request);
    start(std::move(*item), bytes);
  }
}

void Admission::repack(const std::vector<SharedBatch>& batches) {
  if (batches.empty()) return;
  std::deque<Item> later = std::exchange(ready_, {});
  for (const SharedBatch& batch : batches) {
    for (const Request& request : batch->requests()) {
      ready_.push_back({request, request_digest(request), bytes_of(request)});
      started_bytes_ += ready_.back().bytes;
    }
  }
  std::ranges::move(later, std::back_inserter(ready_));
}

// All that was taken on trust has its signature checked, which finds every forgery and whose it is.
void Admission::take_back(const std::vector<SharedBatch>& abandoned) {
  std::map<Digest, Quotas::Ticket> tickets;
  for (const Packed& packed : packed_) tickets[packed.digest] = packed.ticket;
  repack(abandoned);
  // The old run's places may be passed only after work that waits for these quotas.
  for (const Packed& packed : std::exchange(packed_, {})) quotas_.finish(packed.ticket);
  for (Item& item : std::exchange(ready_, {})) {
    if (const auto ticket = tickets.find(item.digest); !item.ticket && ticket != tickets.end()) {
      item.ticket = ticket->second;
      quotas_.start(*item.ticket);
    }
    unchecked_.push_back(std::move(item));
  }
}

Time Admission::poll(LaneWriter& lane, const IsWanted& is_wanted) {
  if (const auto abandoned = lane.restart_if_held_up(); !abandoned.empty()) take_back(abandoned);
  const Time now = runtime_.now();
  for (; !packed_.empty() && packed_.front().place <= lane.executed(); packed_.pop_front()) {
    quotas_.finish(packed_.front().ticket, now - packed_.front().at);
  }
  start_waiting();
  if (!ready_.empty() && lane.next_batch_at() <= now) pack(lane, is_wanted);
  start_waiting();
  return std::min(start_checks(), ready_.empty() ? never : lane.next_batch_at());
}

void Admission::pack(LaneWriter& lane, const IsWanted& is_wanted) {
  std::vector<Request> requests;
  requests.reserve(ready_.size());
  const LaneWriter::Place place = lane.next_place();
  const Time now = runtime_.now();
  std::size_t bytes = batch_overhead_bytes;
  for (; !ready_.empty() && bytes + ready_.front().bytes <= limits::batch_bytes; ready_.pop_front()) {
    Item& item = ready_.front();
    if (!is_wanted(item, place)) {
      drop(item);
      continue;
    }
    started_bytes_ -= item.bytes;
    if (item.ticket) packed_.push_back({place, now, item.digest, *item.ticket});
    bytes += item.bytes;
    requests.push_back(std::move(item.request));
  }
  if (!requests.empty()) cut_.push_back(lane.add(requests));
}

void Admission::drop(const Item& item) {
  started_bytes_ -= item.bytes;
  if (item.ticket) quotas_.finish(*item.ticket);
}

Time Admission::start_checks() {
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

void Admission::check(std::vector<Item> items) {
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
            const auto place = is_urgent(item.request) ? ready_.begin() : ready_.end();
            ready_.insert(place, std::move(item));
          } else {
            if (item.ticket && item.ticket->payer.may_borrow) suspects_.insert(item.ticket->payer.member);
            drop(item);
            on_forged_(item.digest);
          }
        }
      });
}

}  // namespace keelhold
