#include "history/late_replies.hpp"

#include <algorithm>

namespace keelhold {
namespace {

// For each seat. About a minute's worth, if every search that may run ends without an answer.
constexpr std::size_t max_awaited = 4096;
// For all seats together.
constexpr std::size_t max_bytes = 32 * mib;

// It says nothing of what the source can do by the next search.
bool is_denial(const LookedUp& reply) {
  return reply.entries.empty();
}

bool is_denial(const Chunks& reply) {
  return reply.chunks.empty() || std::ranges::any_of(reply.chunks, &Bytes::empty);
}

}  // namespace

void LateReplies::expect(u64 search, PeerId peer, Seat seat, const Key& key, Time asked) {
  auto& awaited = rooms_[seat].awaited;
  awaited[{search, peer}] = {key, asked};
  if (awaited.size() > max_awaited) awaited.erase(awaited.begin());
}

void LateReplies::on_reply(PeerId peer, Seat seat, const std::variant<LookedUp, Chunks>& reply, Time now) {
  Room& room = rooms_[seat];
  const auto awaited =
      room.awaited.extract({std::visit([](const auto& one) { return one.query; }, reply), peer});
  if (!awaited || std::visit([](const auto& one) { return is_denial(one); }, reply)) return;
  const auto& [key, asked] = awaited.mapped();
  const std::size_t bytes = sizeof(Slot) + 2 * key.size() + encoded_size(reply);
  forget(peer, seat, key);
  room.slots[{peer, key}] = {{reply, now - asked}, bytes, ++replies_};
  room.oldest_first[replies_] = {peer, key};
  room.bytes += bytes;
  while (room.bytes > max_bytes / rooms_.size()) {
    const std::pair<PeerId, Key> oldest = room.oldest_first.begin()->second;
    forget(oldest.first, seat, oldest.second);
  }
}

const LateReplies::Kept* LateReplies::find(PeerId peer, Seat seat, const Key& key) const {
  const auto& slots = rooms_[seat].slots;
  const auto found = slots.find({peer, key});
  return found == slots.end() ? nullptr : &found->second.kept;
}

void LateReplies::forget(PeerId peer, Seat seat, const Key& key) {
  Room& room = rooms_[seat];
  const auto slot = room.slots.extract({peer, key});
  if (!slot) return;
  room.bytes -= slot.mapped().bytes;
  room.oldest_first.erase(slot.mapped().age);
}

}  // namespace keelhold
