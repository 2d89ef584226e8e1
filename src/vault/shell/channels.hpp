#pragma once

// The way into a store, between three processes:
//
//   vault --offer--> checker --create--> writer, in the agent
//   vault ---------------sync----------> writer
//
// If the store is a bucket, the writer passes its calls on to the bucket's process, and vault and checker
// read through that too: see bucket_lanes.hpp.
//
// Each arrow is a few lanes. A lane is a stream socket that carries one call at a time, and both ends block.

#include <condition_variable>

#include "history/checker.hpp"
#include "os/descriptor.hpp"

namespace keelhold {

// So many offers are checked at once. One takes a core, and admits about 60 MB of entries a second.
inline constexpr int offer_lanes = 4;

// The largest segment has 256 MiB of entries.
inline constexpr u64 max_object_bytes = 512 * mib;

// Where a sandboxed process finds its lanes: first those for offers, and then those to the writer, of which a
// vault has one and a checker has one for each offer. Those for reading a bucket come last.
inline constexpr int first_lane_descriptor = 8;
std::vector<Descriptor> inherited_lanes(int skipped, int count);

Expected<> send_all(const Descriptor& lane, ByteView bytes);
// As encode() writes Bytes.
Expected<Bytes> receive_counted(const Descriptor& lane, u64 max_bytes);

// The calling ends of some lanes. Any thread may use it.
class CallLanes {
 public:
  // `on_broken` hears, on the caller's thread, of a call that got no answer.
  CallLanes(std::vector<Descriptor> sockets, std::function<void(const Error&)> on_broken)
      : free_(std::move(sockets)), on_broken_(std::move(on_broken)) {}

  // Waits for a free lane, sends the parts as they are, and returns the answer.
  Expected<Bytes> call(std::initializer_list<ByteView> parts, u64 max_answer_bytes = 16 * kib);

 private:
  std::mutex mutex_;
  std::condition_variable freed_;
  std::vector<Descriptor> free_;
  std::function<void(const Error&)> on_broken_;
};

class RemoteWriter final : public StoreWriter {
 public:
  explicit RemoteWriter(CallLanes& lanes) : lanes_(lanes) {}

  WriteResult create(const ObjectName& name, ByteView bytes) override;
  WriteResult sync(const ObjectName& name) override { return create(name, {}); }

 private:
  CallLanes& lanes_;
};

using AnyOffer = std::variant<Offer, CheckpointOffer, TailOffer>;

class RemoteIntake final : public Intake {
 public:
  RemoteIntake(CallLanes& to_checker, CallLanes& to_writer) : to_checker_(to_checker), writer_(to_writer) {}

  OfferResult offer(const Offer& offer) override { return call(offer); }
  OfferResult offer_checkpoint(const CheckpointOffer& offer) override { return call(offer); }
  OfferResult offer_tail(const TailOffer& offer) override { return call(offer); }
  WriteResult sync(const ObjectName& name) override { return writer_.sync(name); }

 private:
  OfferResult call(const AnyOffer& offer);

  CallLanes& to_checker_;
  RemoteWriter writer_;
};

// Each of these answers one lane until it closes or carries nonsense, and then says which.
Error serve_offers(const Descriptor& lane, TreeShape shape,
                   const std::function<OfferResult(const AnyOffer&)>& admit);

enum class WriteRights : u8 { sync, create_and_sync };
// It parses a name and a length, in fixed widths, and nothing else. `charge` is called with the length before
// the bytes are read, and may wait.
Error serve_writes(const Descriptor& lane, StoreWriter& writer, WriteRights rights,
                   const std::function<void(u64)>& charge);

}  // namespace keelhold
