#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "door/fair_queue.hpp"
#include "ordering/lane_writer.hpp"

namespace keelhold {

// The way from a door into its lane: wait fairly, and be packed into a batch. Load is shed at the entrance,
// before any costly work.
//
// The connection has proved who sends a request, and replicas authenticate it for themselves. So a door
// checks no gateway's signature until an institution has been caught sending a forgery. That holds up the
// lane for a few round trips, so from then on this door checks all of that institution's signatures.
class Intake {
 public:
  struct Item {
    Request request;
    Digest digest{};
    std::size_t cost = 0;
    std::optional<InstitutionId> institution;  // whose window it takes up
  };

  // Whose share a request is charged to.
  struct Sender {
    InstitutionId institution = 0;
    GatewayId gateway = 0;
  };

  // Whether the request is still awaited. If so, it is about to be packed at that place.
  using IsWanted = std::function<bool(const Item&, LaneWriter::Place)>;

  Intake(const Cluster& cluster, Runtime& runtime, std::function<void(const Digest&)> on_forged)
      : cluster_(cluster), runtime_(runtime), on_forged_(std::move(on_forged)) {}

  // False if the sender has had its share.
  bool admit(Sender sender, Request request, const Digest& digest);
  // For batches that ended with their epoch. They go first, and need no second check.
  void repack(const std::vector<SharedBatch>& batches);

  // Skips requests that are no longer wanted.
  Time poll(LaneWriter& lane, const IsWanted& is_wanted);
  // Those that have been cut since the last call, for the replicas.
  std::vector<SharedBatch> take_batches() { return std::exchange(cut_, {}); }

 private:
  struct Packed {
    LaneWriter::Place place;
    Digest digest{};
    InstitutionId institution = 0;
    std::size_t bytes = 0;
  };

  bool has_room() const;
  bool has_share(Sender sender, std::size_t cost) const;
  void let_in(Item item);
  void take_back(const std::vector<SharedBatch>& abandoned);
  void pack(LaneWriter& lane, const IsWanted& is_wanted);
  void enter_window(const Item& item);
  void leave_window(InstitutionId institution, std::size_t bytes);
  void drop(const Item& item);
  Time start_checks();
  void check(std::vector<Item> items);

  const Cluster& cluster_;
  Runtime& runtime_;
  std::function<void(const Digest&)> on_forged_;
  // By institution, size and gateway. Without the second, a single payment would wait for a file from each of
  // its institution's other gateways.
  FairQueue<Item, FairQueue<Item, FairQueue<Item, FifoQueue<Item>>>> waiting_;
  std::set<InstitutionId> suspects_;
  std::deque<Item> unchecked_;
  std::size_t checking_ = 0;
  Time checks_started_at_;
  std::deque<Item> ready_;
  std::size_t let_in_bytes_ = 0;  // unchecked, being checked, or ready
  std::vector<SharedBatch> cut_;
  std::deque<Packed> packed_;  // and not yet executed
  boost::unordered_flat_map<InstitutionId, std::size_t>
      under_way_bytes_;  // from leaving the queue until execution
};

}  // namespace keelhold
