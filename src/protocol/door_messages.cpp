#include "protocol/door_messages.hpp"

namespace keelhold {
namespace {

struct SyncedClaim {
  static constexpr std::string_view domain = "keelhold/synced";

  u64 probe = 0;
  BlockHeader header;
};

struct QueryClaim {
  static constexpr std::string_view domain = "keelhold/history-query";

  HistoryQuery query;
};

}  // namespace

std::optional<GatewayId> gateway_of(const HistoryQuery& query) {
  if (const auto* walk = std::get_if<WalkAccount>(&query)) return walk->gateway;
  if (const auto* find = std::get_if<FindVerdict>(&query)) return find->gateway;
  if (const auto* read = std::get_if<ReadPage>(&query)) return read->page.gateway;
  return std::nullopt;
}

Digest query_digest(HistoryQuery query) {
  std::visit(
      [](auto& kind) {
        kind.query = 0;
        kind.signature = {};
      },
      query);
  if (auto* read = std::get_if<ReadPage>(&query); read != nullptr && read->page.waits) {
    if (auto* feed = std::get_if<FeedAfter>(&read->page.start))
      feed->sequence -= feed->sequence % ReadPage::signed_span;
  }
  return digest_of(QueryClaim{query});
}

bool is_signed_by(const Cluster& cluster, const PublicKey& key, const HistoryQuery& query) {
  return std::visit(
      [&](const auto& kind) { return cluster.verify(key, query_digest(query), kind.signature); }, query);
}

FromDoor empty_reply_to(const HistoryQuery& query) {
  if (const auto* read = std::get_if<ReadJournal>(&query)) return JournalRun{read->query, read->start};
  if (const auto* read = std::get_if<ReadPage>(&query)) return PageReply{read->query};
  return std::visit([](const auto& kind) { return Entries{kind.query}; }, query);
}

Digest synced_digest(const BlockHeader& header, u64 probe) {
  return digest_of(SyncedClaim{probe, header});
}

}  // namespace keelhold
