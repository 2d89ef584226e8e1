#include "vault/shell/bucket_lanes.hpp"

#include <atomic>

#include "base/overloaded.hpp"
#include "os/threads.hpp"
#include "vault/shell/directory_store.hpp"

namespace keelhold {
namespace {

// S3's versions and tokens have at most 1 KiB.
constexpr u64 max_request_bytes = 2 * kib;

struct RangeRequest {
  StoredCopy copy;
  u64 offset = 0;
  u64 size = 0;
};

using ReadRequest = std::variant<RangeRequest, ObjectId, ListingRequest>;

template <class Value>
struct ReadAnswer {
  std::optional<Value> value;
  std::string cause;
  bool is_unreadable = false;
};

template <class Value>
Bytes encode_answer(Expected<Value> result) {
  return encode(result ? ReadAnswer<Value>{std::move(*result)}
                       : ReadAnswer<Value>{{}, result.error().message, result.error().unreadable});
}

class Reader final : public StoreReader {
 public:
  Reader(std::vector<Descriptor> lanes, std::function<void(const Error&)> on_broken)
      : lanes_(std::move(lanes), std::move(on_broken)) {}

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override {
    return ask<Bytes>(RangeRequest{copy, offset, size});
  }

  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override {
    return ask<std::vector<StoredCopy>>(id);
  }

  Expected<> list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) override {
    return list_pages({kind, level}, visit);
  }

  Expected<std::vector<ObjectId>> list_folder(ObjectKind kind, u8 level, u64 folder) override {
    std::vector<ObjectId> found;
    KEELHOLD_TRY(list_pages({kind, level, folder}, [&](const ObjectId& id) {
      found.push_back(id);
      return true;
    }));
    return found;
  }

  void overlap(std::size_t count, const std::function<void(std::size_t)>& job) override {
    std::atomic<std::size_t> next = 0;
    std::vector<std::thread> threads;
    while (threads.size() < std::min<std::size_t>(count, overlap_width())) {
      threads.push_back(start_thread("store-overlap", Priority::lowered, [&] {
        for (std::size_t index = next++; index < count; index = next++) job(index);
      }));
    }
    for (std::thread& thread : threads) thread.join();
  }

  std::size_t overlap_width() const override { return read_lanes / 2; }

  // Each takes two reads, one after the other.
  std::size_t chunks_per_look_up() const override { return 8; }

 private:
  template <class Value>
  Expected<Value> ask(const ReadRequest& request) {
    auto answer =
        lanes_.call({encode(encode(request))}, max_object_bytes + kib).and_then(decode<ReadAnswer<Value>>);
    if (!answer) return unreadable(in_context("the bucket's process", answer.error()));
    if (!answer->value) return tl::unexpected(Error{answer->cause, answer->is_unreadable});
    return std::move(*answer->value);
  }

  Expected<> list_pages(ListingRequest request, const std::function<bool(const ObjectId&)>& visit) {
    while (true) {
      const auto page = ask<ListingPage>(request);
      KEELHOLD_TRY(page);
      if (!std::ranges::all_of(page->ids, visit) || page->next.empty()) return {};
      request.next = page->next;
    }
  }

  CallLanes lanes_;
};

Expected<> answer_read(const Descriptor& lane, BucketReads& bucket) {
  const auto request = receive_counted(lane, max_request_bytes).and_then(decode<ReadRequest>);
  KEELHOLD_TRY(request);
  const Bytes answer = std::visit(
      Overloaded{[&](const RangeRequest& range) {
                   if (std::max(range.offset, range.size) > max_object_bytes)
                     return encode_answer<Bytes>(failure("it is too short"));
                   return encode_answer(bucket.read(range.copy, range.offset, range.size));
                 },
                 [&](const ObjectId& id) { return encode_answer(bucket.copies(id)); },
                 [&](const ListingRequest& listing) { return encode_answer(bucket.list(listing)); }},
      *request);
  KEELHOLD_TRY(send_all(lane, encode(static_cast<u32>(answer.size()))));
  return send_all(lane, answer);
}

}  // namespace

std::unique_ptr<StoreReader> bucket_reader(std::vector<Descriptor> lanes,
                                           std::function<void(const Error&)> on_broken) {
  return std::make_unique<Reader>(std::move(lanes), std::move(on_broken));
}

std::unique_ptr<StoreReader> inherited_reader(const std::filesystem::path& store, int skipped,
                                              std::function<void(const Error&)> on_broken) {
  return store.filename() == bucket_stand_in
             ? bucket_reader(inherited_lanes(skipped, read_lanes), std::move(on_broken))
             : directory_reader(store);
}

Error serve_reads(const Descriptor& lane, BucketReads& bucket) {
  while (true) {
    if (const Expected<> answered = answer_read(lane, bucket); !answered) return answered.error();
  }
}

}  // namespace keelhold
