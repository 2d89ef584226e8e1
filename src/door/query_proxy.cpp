#include "door/query_proxy.hpp"

#include <bit>

#include "base/overloaded.hpp"
#include "protocol/caller_gone.hpp"
#include "protocol/query_source.hpp"

namespace keelhold {
namespace {

// For all of a gateway's queries at once, if each asks for a whole page.
constexpr std::size_t reply_bytes_max = 8 * mib;

std::optional<HistoryQuery> history_query_in(const ToDoor& message) {
  return std::visit(
      [](const auto& kind) -> std::optional<HistoryQuery> {
        if constexpr (std::is_constructible_v<HistoryQuery, decltype(kind)>) return kind;
        return std::nullopt;
      },
      message);
}

// The most that an honest reply takes.
std::size_t reply_bytes_of(const HistoryQuery& query) {
  constexpr std::size_t overhead = 64;
  const auto proof = [](u64 journal_size) {
    return overhead + max_entry_bytes + std::bit_width(journal_size) * sizeof(Digest);
  };
  const Overloaded contents{
      [&](const WalkAccount& walk) {
        return std::min<std::size_t>(walk.count, limits::entries_per_query) * proof(walk.journal_size);
      },
      [&](const FindVerdict& find) { return proof(find.journal_size); },
      [&](const ReadPage& read) {
        constexpr std::size_t header_bytes = 32 * kib;
        return header_bytes + std::min(read.page.count * proof(no_position), EntryPage::full_bytes);
      },
      [&](const ReadJournal& read) {
        return std::min<std::size_t>(read.count, limits::entries_per_slice) * max_entry_bytes +
               proof(read.journal_size.value_or(0));
      },
  };
  return overhead + std::visit(contents, query);
}

}  // namespace

void QueryProxy::on_message(CallerId caller, const ToDoor& message) {
  if (const auto query = history_query_in(message)) on_query(caller, *query);
}

// To its own seat's replica, unless the caller names another. A door cannot check the reply, and a gateway
// leaves a door that lies. So the door never picks another seat itself, or that seat could empty it.
void QueryProxy::on_query(CallerId caller, const HistoryQuery& query) {
  const auto gateway = gateway_of(query);
  const bool may_ask = gateway ? clients_.institution_of(caller, *gateway).has_value()
                               : clients_.is_operator(caller) || clients_.seat_of_warden(caller);
  Clients::Client& known = clients_.at(caller);
  if (may_ask && gateway) known.gateway = gateway;
  const u64 number = std::visit([](const auto& kind) { return kind.query; }, query);
  const Seat seat = source_in(number).value_or(own_.terms.seat);
  const auto replica = replica_of(seat);
  if (!may_ask || !replica || quotas_.retry_after(*clients_.payer_of(caller)))
    return links_.send(caller, empty_reply_to(query));
  std::size_t& allowed = reply_bytes_[caller][seat];
  allowed = std::min(allowed + reply_bytes_of(query), reply_bytes_max);
  peers_.send_to(*replica, ForwardedQuery{caller, known.key, query});
  const auto* read = std::get_if<ReadPage>(&query);
  if (read != nullptr && read->page.waits && seat == own_.terms.seat) followers_[caller] = {number, *replica};
}

void QueryProxy::on_caller_down(CallerId caller) {
  followers_.erase(caller);
  const auto replica = replicas_.own_replica();
  if (reply_bytes_.erase(caller) > 0 && replica) peers_.send_to(*replica, caller_gone(caller));
}

// The door asks nothing again itself, so a replica that comes and goes costs one empty page for each query.
void QueryProxy::poll() {
  if (std::exchange(own_replica_, replicas_.own_replica()) == replicas_.own_replica()) return;
  erase_if(followers_, [&](const auto& follower) {
    const auto& [caller, waiting] = follower;
    if (waiting.replica == own_replica_) return false;
    links_.send(caller, PageReply{waiting.query});
    return true;
  });
}

std::optional<PeerId> QueryProxy::replica_of(Seat seat) const {
  if (seat == own_.terms.seat) return replicas_.own_replica();
  // Between replicas, the replies would crowd out votes.
  if (own_.terms.role != Role::door) return std::nullopt;
  return replicas_.member_at(seat);
}

// No more than was asked for, or a replica could fill every caller's connection until it is closed.
void QueryProxy::on_reply(Seat seat, QueryReply reply) {
  const u64 number = std::visit([](const auto& kind) { return kind.query; }, reply.reply);
  const auto caller = reply_bytes_.find(reply.caller);
  if (seat != source_in(number).value_or(own_.terms.seat) || caller == reply_bytes_.end()) return;
  const auto left = caller->second.find(seat);
  const std::size_t bytes = encoded_size(reply.reply);
  if (left == caller->second.end() || left->second < bytes) return;
  left->second -= bytes;
  if (const auto own = followers_.find(reply.caller); own != followers_.end() && own->second.query == number)
    followers_.erase(own);
  std::visit([&](auto& kind) { links_.send(reply.caller, std::move(kind)); }, reply.reply);
}

}  // namespace keelhold
