#include "vault/shell/channels.hpp"

#include <sys/socket.h>

#include "protocol/entry_format.hpp"

namespace keelhold {
namespace {

// A page's roots, a path, and a header with its leases.
constexpr u64 max_proof_bytes = 1 * mib;
// Memory is taken only for bytes that have come.
constexpr std::size_t receive_step_bytes = 8 * mib;

// The object's bytes follow. With none, it asks for a sync.
struct WriteRequest {
  ObjectName name;
  u32 length = 0;
};

Expected<Bytes> receive(const Descriptor& lane, u64 size) {
  Bytes bytes;
  for (std::size_t done = 0; done < size;) {
    if (done == bytes.size()) bytes.resize(std::min<u64>(size, done + receive_step_bytes));
    const ssize_t count = ::recv(lane.get(), &bytes[done], bytes.size() - done, MSG_WAITALL);
    if (count == 0) return failure("the other end has closed its lane");
    if (count < 0 && errno != EINTR) return system_failure("cannot read from a lane");
    done += static_cast<std::size_t>(std::max<ssize_t>(count, 0));
  }
  return bytes;
}

Expected<> answer_offer(const Descriptor& lane, TreeShape shape,
                        const std::function<OfferResult(const AnyOffer&)>& admit) {
  const auto offer =
      receive_counted(lane, shape.segment_entries() * max_entry_bytes + max_proof_bytes)
          .and_then([](ByteView bytes) {
            // Not the usual multiple of its size, which may be large.
            codec::Reader reader(bytes, bytes.size() + max_proof_bytes);
            AnyOffer read;
            return reader.read(read) ? Expected<AnyOffer>(std::move(read)) : failure("an offer is malformed");
          });
  KEELHOLD_TRY(offer);
  return send_all(lane, encode(encode(admit(*offer))));
}

Expected<> answer_write(const Descriptor& lane, StoreWriter& writer, WriteRights rights,
                        const std::function<void(u64)>& charge) {
  const auto request = receive(lane, encoded_size(WriteRequest{})).and_then(decode<WriteRequest>);
  KEELHOLD_TRY(request);
  if (request->length > (rights == WriteRights::sync ? 0 : max_object_bytes))
    return failure("this lane takes no object of {} bytes", request->length);
  charge(request->length);
  const auto bytes = receive(lane, request->length);
  KEELHOLD_TRY(bytes);
  return send_all(lane, encode(encode(bytes->empty() ? writer.sync(request->name)
                                                     : writer.create(request->name, *bytes))));
}

}  // namespace

Expected<> send_all(const Descriptor& lane, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::send(lane.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return system_failure("cannot write to a lane");
    bytes = bytes.subspan(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
  }
  return {};
}

Expected<Bytes> receive_counted(const Descriptor& lane, u64 max_bytes) {
  const auto size = receive(lane, sizeof(u32)).and_then(decode<u32>);
  KEELHOLD_TRY(size);
  if (*size > max_bytes) return failure("a message of {} bytes is too long", *size);
  return receive(lane, *size);
}

std::vector<Descriptor> inherited_lanes(int skipped, int count) {
  std::vector<Descriptor> lanes;
  lanes.reserve(static_cast<std::size_t>(count));
  for (int lane = skipped; lane < skipped + count; ++lane) lanes.emplace_back(first_lane_descriptor + lane);
  return lanes;
}

Expected<Bytes> CallLanes::call(std::initializer_list<ByteView> parts, u64 max_answer_bytes) {
  std::unique_lock lock(mutex_);
  freed_.wait(lock, [this] { return !free_.empty(); });
  Descriptor lane = std::move(free_.back());
  free_.pop_back();
  lock.unlock();

  Expected<> sent;
  for (const ByteView part : parts) sent = sent ? send_all(lane, part) : sent;
  auto answer = sent.and_then([&] { return receive_counted(lane, max_answer_bytes); });
  if (!answer) on_broken_(answer.error());

  lock.lock();
  // A lane that broke in the middle of a message fails from now on.
  free_.push_back(answer ? std::move(lane) : Descriptor());
  freed_.notify_one();
  return answer;
}

WriteResult RemoteWriter::create(const ObjectName& name, ByteView bytes) {
  if (bytes.size() > max_object_bytes) return {WriteResult::Status::failed, key_of(name) + " is too large"};
  const auto result = lanes_.call({encode(WriteRequest{name, static_cast<u32>(bytes.size())}), bytes})
                          .and_then(decode<WriteResult>);
  return result ? *result : WriteResult{WriteResult::Status::failed, result.error().message};
}

OfferResult RemoteIntake::call(const AnyOffer& offer) {
  const Bytes bytes = encode(offer);
  const auto result =
      to_checker_.call({encode(static_cast<u32>(bytes.size())), bytes}).and_then(decode<OfferResult>);
  return result ? *result : OfferResult{OfferResult::Status::unwritable, result.error().message};
}

Error serve_offers(const Descriptor& lane, TreeShape shape,
                   const std::function<OfferResult(const AnyOffer&)>& admit) {
  while (true) {
    if (const Expected<> answered = answer_offer(lane, shape, admit); !answered) return answered.error();
  }
}

Error serve_writes(const Descriptor& lane, StoreWriter& writer, WriteRights rights,
                   const std::function<void(u64)>& charge) {
  while (true) {
    if (const Expected<> answered = answer_write(lane, writer, rights, charge); !answered)
      return answered.error();
  }
}

}  // namespace keelhold
