#pragma once

#include <set>

#include "base/runtime.hpp"
#include "fakes/memory_files.hpp"
#include "history/checker.hpp"
#include "history/file_store.hpp"
#include "history/store_builder.hpp"

namespace keelhold::fakes {

// What an agent puts around one vault, on a store in memory: the real checker, and a writer.
class FakeStore final : public Intake {
 public:
  // The second begins 40 minutes after start_of_time.
  static constexpr Duration checkpoint_period = 70min;

  FakeStore(const Cluster& cluster, Runtime& runtime, Files& files)
      : runtime_(runtime),
        writer_(files, is_full),
        checker_(cluster, writer_, writer_),
        checkpoints_(cluster, writer_, writer_, checkpoint_period),
        tail_(cluster, writer_, writer_) {}

  StoreReader& reader() { return writer_; }

  OfferResult offer(const Offer& offer) override {
    if (!tamper) return checker_.admit(offer, runtime_.now());
    Offer changed = offer;
    tamper(changed);
    return checker_.admit(changed, runtime_.now());
  }
  OfferResult offer_checkpoint(const CheckpointOffer& offer) override {
    return checkpoints_.admit(offer, runtime_.now());
  }
  OfferResult offer_tail(const TailOffer& offer) override { return tail_.admit(offer, runtime_.now()); }
  WriteResult sync(const ObjectName& name) override { return writer_.sync(name); }

  std::function<void(Offer&)> tamper;  // as a hostile vault would
  std::function<bool()> is_full;

 private:
  class Writer final : public FileStore {
   public:
    Writer(Files& files, const std::function<bool()>& is_full) : FileStore(files), is_full_(is_full) {}

    WriteResult create(const ObjectName& name, ByteView bytes) override {
      if (is_full_ && is_full_()) return {WriteResult::Status::full, "no space left"};
      return FileStore::create(name, bytes);
    }

   private:
    const std::function<bool()>& is_full_;
  };

  Runtime& runtime_;
  Writer writer_;
  Checker checker_;
  CheckpointChecker checkpoints_;
  TailChecker tail_;
};

// With the pages that it closes, past the checker.
inline Expected<> put_segment(const Cluster& cluster, Files& files, const SealedSegment& segment) {
  const auto put = [&](const EncodedObject& object) {
    return write_atomically(files, file_name_of({object.id}), object.bytes);
  };
  for (const ClosedPage& page : segment.closed) KEELHOLD_TRY(put(encode_page(TreeShape(cluster), page)));
  return put(encode_segment(TreeShape(cluster), segment));
}

// The last copy of that object, whatever its root.
inline std::optional<std::string> newest_file(const MemoryFiles& files, ObjectKind kind, NodeId node) {
  std::optional<ObjectName> newest;
  for (const std::string& file : files.names()) {
    const auto name = object_in_file(file);
    if (name && name->id.kind == kind && name->id.node == node) newest = std::max(newest, name);
  }
  return newest ? std::optional(file_name_of(*newest)) : std::nullopt;
}

inline std::optional<std::string> segment_file(const MemoryFiles& files, SegmentNumber number) {
  return newest_file(files, ObjectKind::segment, {0, number});
}

// Those that would have a file after a power cut.
inline std::set<SegmentNumber> synced_segments(const MemoryFiles& files) {
  std::set<SegmentNumber> numbers;
  for (const std::string& file : files.names()) {
    const auto name = object_in_file(file);
    if (name && name->id.kind == ObjectKind::segment && files.peek_synced(file) != nullptr)
      numbers.insert(name->id.node.number);
  }
  return numbers;
}

struct FileSpan {
  u64 offset = 0;
  u64 size = 0;
};

// Where a reader looks for a chunk in a segment's file. Nothing if the header is too damaged to tell.
inline std::optional<FileSpan> chunk_extent(TreeShape shape, const MemoryFiles& files,
                                            const std::string& file, u64 chunk) {
  struct Spy final : FileStore {
    using FileStore::FileStore;
    Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override {
      last = {offset, size};
      return FileStore::read(copy, offset, size);
    }
    std::optional<FileSpan> last;
  };
  MemoryFiles copy;
  copy.put(file, *files.peek(file));
  Spy spy(copy);
  const auto reader = ObjectReader::open(spy, shape, {object_in_file(file).value()});
  spy.last.reset();
  if (reader) std::ignore = reader->chunks(chunk, 1);
  return spy.last;
}

}  // namespace keelhold::fakes
