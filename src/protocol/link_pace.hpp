#pragma once

// How fast the mesh reads its links, and which messages take a link's bulk connection. The simulator's
// network has one connection for both kinds, and reads a replica's at the same pace.

#include "protocol/limits.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// How fast one connection is read. What comes faster waits in the sender's own buffers.
struct ReadingPace {
  static constexpr Duration most_saved = 250ms;
  // The most that a new connection waits for what its account's others have read.
  static constexpr Duration most_inherited = 1s;

  Duration per_frame;
  std::size_t bytes_per_microsecond;  // as decoded, since many small parts are work to make and to free
  std::size_t awaited_bytes_per_microsecond = bytes_per_microsecond;
  // The pace is an account's, in equal parts for its connections: more of them gain it nothing, and one that
  // floods takes nothing from the others.
  bool is_per_account = false;

  Duration cost_of(std::size_t bytes, bool is_awaited) const {
    return per_frame + Duration(bytes / (is_awaited ? awaited_bytes_per_microsecond : bytes_per_microsecond));
  }
};

// Well above what an honest peer sends at the highest rates, and well below what would keep a thread busy.
// Unasked, a replica sends its votes, batches that seem lost, and its own lane's part of the load.
inline ReadingPace pace_of_replicas(const Cluster& cluster) {
  return {.per_frame = 80us,
          .bytes_per_microsecond = 20 + std::size_t{160} / cluster.seats(),
          .awaited_bytes_per_microsecond = limits::reply_bytes_per_microsecond};
}

inline constexpr ReadingPace pace_of_history{.per_frame = 40us, .bytes_per_microsecond = 1000};

// For all of one seat's doors together.
inline constexpr ReadingPace pace_of_doors{
    .per_frame = 40us, .bytes_per_microsecond = 160, .is_per_account = true};

// Their bulk connections bring only queries.
inline constexpr ReadingPace pace_of_queries{
    .per_frame = 40us, .bytes_per_microsecond = 20, .is_per_account = true};

// A replica's bulk connection. Unasked it brings requests, and short replies such as blocks without batches.
inline constexpr ReadingPace pace_of_bulk{
    .per_frame = 80us,
    .bytes_per_microsecond = 10,
    .awaited_bytes_per_microsecond = limits::reply_bytes_per_microsecond};

// At a door, for each replica. The results of 400,000 operations a second are a fraction of it.
inline constexpr ReadingPace pace_of_results{.per_frame = 80us, .bytes_per_microsecond = 160};

// What is fetched or looked up, in both directions. No block waits for any of it at a replica that keeps up.
// These messages and the others may overtake each other.
inline bool is_bulk(const PeerMessage& message) {
  if (const auto* recovery = std::get_if<RecoveryMessage>(&message)) {
    return !std::holds_alternative<Attestation>(*recovery) && !std::holds_alternative<Standing>(*recovery) &&
           !std::holds_alternative<Echo>(*recovery);
  }
  if (const auto* link = std::get_if<DoorLinkMessage>(&message))
    return std::holds_alternative<ForwardedQuery>(*link) || std::holds_alternative<QueryReply>(*link);
  return std::holds_alternative<HistoryMessage>(message);
}

// What a request takes from its connection's pace, besides its frame. The server's own limits bound what it
// answers, but refusing is work too, so a request that it could not afford is not even read.
//
// A replica asks other seats for history only while its own seat lacks it, and a vault looks nothing up. So
// each process reads 1,000 look-ups a second from f seats together, or half as many requests for copies. That
// is what a vault serves. Fewer would hold an honest replica's searches up behind those that find nothing,
// which go to every seat.
//
// A replica's heartbeat is the only message on the link for votes that is always answered.
class RequestPrices {
 public:
  // Twenty times as many are read as are sent, and those of a pause that a link outlasts need no rest.
  static constexpr Duration heartbeat = 2500us;

  RequestPrices() = default;
  RequestPrices(const Cluster& cluster, const LeaseTerms& reader, const LeaseTerms& sender)
      : look_up_(sender.seat != reader.seat ? 1ms * static_cast<Duration::rep>(cluster.f()) : 0ms),
        copy_(sender.role == Role::replica ? 2 * look_up_ : 0ms) {}

  [[nodiscard]] Duration of(const PeerMessage& message) const {
    if (std::get_if<Standing>(std::get_if<RecoveryMessage>(&message)) != nullptr) return heartbeat;
    const auto* history = std::get_if<HistoryMessage>(&message);
    if (std::get_if<LookUp>(history) != nullptr) return look_up_;
    const bool copies =
        std::get_if<FetchRoots>(history) != nullptr || std::get_if<FetchChunks>(history) != nullptr;
    return copies ? copy_ : 0ms;
  }

 private:
  Duration look_up_{};
  Duration copy_{};
};

inline constexpr Duration bulk_awaited_for = 1s;

inline bool asks_for_bulk(const PeerMessage& message) {
  const auto* recovery = std::get_if<RecoveryMessage>(&message);
  return std::get_if<FetchContents>(recovery) != nullptr || std::get_if<FetchPiece>(recovery) != nullptr ||
         std::get_if<FetchChunks>(std::get_if<HistoryMessage>(&message)) != nullptr;
}

}  // namespace keelhold
