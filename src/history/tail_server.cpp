#include "history/tail_server.hpp"

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 bytes_charged_per_request = 64 * kib;

Chunks chunks_of(const Journal& journal, const FetchChunks& request) {
  Chunks reply{request.query, request.first};
  if (request.segment != journal.sealed()) return reply;
  const u64 width = journal.pages().shape().fan_out();
  const u64 most = std::min<u64>(request.count, limits::entries_per_chunks_reply / width);
  u64 first = journal.tail_start() + request.first * width;
  for (u64 bytes = 0;
       first < journal.size() && reply.chunks.size() < most && bytes < limits::chunks_reply_bytes;
       first += width) {
    const u64 last = std::min(first + width, journal.size()) - 1;
    reply.chunks.emplace_back(std::to_address(journal.entry(first).begin()),
                              std::to_address(journal.entry(last).end()));
    bytes += reply.chunks.back().size();
  }
  return reply;
}

}  // namespace

void TailServer::on_request(PeerId peer, const FetchChunks& request) {
  const Neighbour* asker = neighbours_.find(peer);
  if (asker == nullptr || asker->role != Role::vault || asker->seat != seat_) return;
  std::erase_if(waiting_, [&](const auto& one) { return neighbours_.find(one.first) == nullptr; });
  waiting_[peer] = request;
}

Time TailServer::answer(const Journal& journal) {
  if (waiting_.empty()) return never;
  if (!pace_.allows(runtime_.now())) return pace_.free_at();
  for (const auto& [peer, request] : std::exchange(waiting_, {})) {
    Chunks reply = chunks_of(journal, request);
    pace_.spend(runtime_.now(), bytes_charged_per_request + encoded_size(reply));
    peers_.send_to(peer, HistoryMessage{std::move(reply)});
  }
  return never;
}

}  // namespace keelhold
