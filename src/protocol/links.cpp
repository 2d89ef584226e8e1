#include "protocol/links.hpp"

#include "base/overloaded.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// A quorum of view changes, each with a full pipeline of locks, each on a block that uses every lane. Nothing
// is encoded in more bytes than it takes in memory.
constexpr std::size_t longest_new_view_bytes(std::size_t seats) {
  const std::size_t quorum = Thresholds::max_quorum(seats);
  const std::size_t endorsement = sizeof(Endorsement) + limits::warden_list_bytes;
  const std::size_t lock = sizeof(Lock) + seats * limits::lanes_per_seat * sizeof(Tip) + quorum * endorsement;
  return sizeof(NewView) + quorum * (sizeof(ViewChange) + endorsement + limits::pipeline_depth * lock);
}

// Nothing can take the place of a NewView that cannot be sent, so the cluster would stop for good.
static_assert(longest_new_view_bytes(limits::seats) < limits::peer_message_bytes);

}  // namespace

std::size_t most_bytes(const Cluster& cluster, const PeerMessage& message) {
  // A certificate has a summary from every seat, each of which may list every seat's credit and lanes, and a
  // new view has a quorum of votes for each lock of a quorum of seats.
  const std::size_t seats = cluster.seats();
  const std::size_t leases = cluster.quorum() * (cluster.quorum() * limits::pipeline_depth + 1);
  const std::size_t lock_bytes = limits::pipeline_depth * seats * limits::lanes_per_seat * sizeof(Tip);
  const std::size_t vote_bytes = 16 * kib + 5 * kib * seats * seats + lock_bytes;
  // The thread that votes has to free each part, even of a reply that nobody asked for.
  const auto up_to = [](std::size_t most_parts, const auto& parts) {
    return parts.size() <= most_parts ? limits::peer_message_bytes : 0;
  };
  const auto limit = Overloaded{
      [](const SharedBatch& /*batch*/) { return limits::batch_bytes + kib; },
      [&](const Blocks& reply) { return up_to(limits::parts_per_reply, reply.blocks); },
      [&](const Contents& reply) { return up_to(limits::parts_per_reply, reply.batches); },
      [](const Manifest& /*reply*/) { return limits::peer_message_bytes; },
      [](const Piece& /*reply*/) { return limits::peer_message_bytes; },
      [](const BlockResults& /*results*/) { return 2 * limits::result_range_bytes; },
      [](const RegistryPage& /*reply*/) { return 64 * kib; },
      [](const ClusterNews& /*news*/) { return limits::from_door_bytes / 2; },
      [](const QueryReply& /*reply*/) { return limits::from_door_bytes; },
      [&](const NewView& /*view*/) {
        return vote_bytes + cluster.quorum() * lock_bytes + leases * limits::warden_list_bytes;
      },
      [&](const auto& /*other*/) { return vote_bytes; },
  };
  return std::visit(Overloaded{
                        [&](const HistoryMessage& history) {
                          const auto* reply = std::get_if<LookedUp>(&history);
                          return reply != nullptr ? up_to(limits::entries_per_query, reply->entries)
                                                  : limits::peer_message_bytes;
                        },
                        [&](const Equivocation& /*proof*/) { return vote_bytes; },
                        [&](const auto& family) { return std::visit(limit, family); },
                    },
                    message);
}

}  // namespace keelhold
