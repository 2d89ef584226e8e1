#pragma once

#include "consensus/lane_writer.hpp"
#include "door/quotas.hpp"

namespace keelhold {

// The way from a door into its lane: wait for the member's quota, and be packed into a batch.
//
// The connection has proved who sends a request, and replicas authenticate it for themselves. So a door
// checks no gateway's signature until a member has been caught sending a forgery. That holds up the lane for
// a few round trips, so from then on this door checks all of that member's signatures.
class Admission {
 public:
  struct Item {
    Request request;
    Digest digest{};
    std::size_t bytes = 0;
    std::optional<Quotas::Ticket> ticket;  // none once an epoch has ended under it
  };

  // Whether the request is still awaited. If so, it is about to be packed at that place.
  using IsWanted = std::function<bool(const Item&, LaneWriter::Place)>;

  // Everything passed by reference outlives it.
  Admission(const Cluster& cluster, Runtime& runtime, Quotas& quotas,
            std::function<void(const Digest&)> on_forged)
      : cluster_(cluster), runtime_(runtime), quotas_(quotas), on_forged_(std::move(on_forged)) {}

  // False if it is too large for any batch.
  bool admit(const Payer& payer, Request request, const Digest& digest);
  // For batches that ended with their epoch. They go first, and need no second check.
  void repack(const std::vector<SharedBatch>& batches);

  // Skips requests that are no longer wanted.
  Time poll(LaneWriter& lane, const IsWanted& is_wanted);
  // Those that have been cut since the last call, for the replicas.
  std::vector<SharedBatch> take_batches() { return std::exchange(cut_, {}); }

 private:
  struct Packed {
    LaneWriter::Place place;
    Time at;
    Digest digest{};
    Quotas::Ticket ticket;
  };

  bool has_room() const;
  bool needs_check(const Payer& payer, const Request& request) const;
  void start(Quotas::Item item, std::size_t bytes);
  void start_waiting();
  void take_back(const std::vector<SharedBatch>& abandoned);
  void pack(LaneWriter& lane, const IsWanted& is_wanted);
  void drop(const Item& item);
  Time start_checks();
  void check(std::vector<Item> items);

  const Cluster& cluster_;
  Runtime& runtime_;
  Quotas& quotas_;
  std::function<void(const Digest&)> on_forged_;
  std::set<InstitutionId> suspects_;
  std::deque<Item> unchecked_;
  std::size_t checking_ = 0;
  Time checks_started_at_;
  std::deque<Item> ready_;
  std::size_t started_bytes_ = 0;  // unchecked, being checked, or ready
  std::vector<SharedBatch> cut_;
  std::deque<Packed> packed_;  // and not yet executed
};

}  // namespace keelhold
