#include "attack/mischief.hpp"

#include "protocol/limits.hpp"
#include "protocol/tags.hpp"

namespace keelhold::attack {
namespace {

constexpr TransferId far_id = TransferId{1} << 60;
constexpr std::size_t forgeries_per_turn = 16;
constexpr std::size_t probes_per_turn = 4;
constexpr std::ptrdiff_t middling_operations = 100;
constexpr Duration idle_time = 10min;

AccountId own_account(const Turn& turn) {
  return turn.gateway.id % turn.cluster.genesis().opening.institutions;
}

// Under a new key.
Call payment(const Turn& turn) {
  const AccountId payee = turn.runtime.random() % turn.cluster.genesis().opening.accounts;
  return {.book = turn.gateway.id,
          .key = draw_nonce(turn.runtime),
          .read_to = turn.gateway.last_id,
          .operations = {MakeTransfer{own_account(turn), payee, 1}}};
}

GatewayRequest signed_request(const Turn& turn, const CommandBody& body) {
  GatewayCommand command{.gateway = turn.gateway.id,
                         .key = turn.gateway.key.public_key(),
                         .nonce = draw_nonce(turn.runtime),
                         .admissions = turn.gateway.admissions};
  command.set_body(body);
  const Signature signature = turn.cluster.sign(turn.gateway.key, digest_of(command));
  return {std::move(command), signature};
}

GatewayRequest signed_calls(const Turn& turn, std::vector<Call> calls) {
  return signed_request(turn, {std::move(calls), {ReadBook{turn.gateway.id}}});
}

template <class Query>
Query signed_query(const Turn& turn, Query query) {
  query.signature = turn.cluster.sign(turn.gateway.key, query_digest(query));
  return query;
}

void send_to_all(const Turn& turn, const ToDoor& message, std::string_view act) {
  for (std::size_t door = 0; door < turn.doors.size(); ++door) {
    turn.send(door, message);
    turn.count(act);
  }
}

// Each is well formed, so it takes a whole check to refuse.
void bad_signatures(const Turn& turn) {
  GatewayRequest request = signed_calls(turn, {payment(turn)});
  for (std::size_t count = 0; count < forgeries_per_turn; ++count) {
    request.command.set_body({{payment(turn)}});
    send_to_all(turn, Submit{request}, "sent a bad signature");
  }
}

// A false signature, and a good tag for the door alone. The door packs it, and nobody else can vouch for it.
void bad_tags(const Turn& turn) {
  for (std::size_t door = 0; door < turn.doors.size(); ++door) {
    const LeaseTerms& replica = turn.greetings[door]->lease.terms;
    GatewayRequest request = signed_calls(turn, {payment(turn)});
    request.command.set_body({{payment(turn)}});
    request.tags.resize(turn.cluster.seats());
    const TagKey key = derive_tag_key(turn.cluster, turn.gateway.key, replica.key).value_or(TagKey{});
    request.tags.at(replica.seat) = tag_of(key, digest_of(request.command));
    turn.send(door, Submit{request});
    turn.count("sent a tag for the door alone");
  }
}

// Through every door at once, and twice within each request.
void two_contents(const Turn& turn) {
  const Call first = payment(turn);
  for (std::size_t door = 0; door < turn.doors.size(); ++door) {
    std::vector<Call> calls{payment(turn), payment(turn)};
    for (Call& call : calls) call.key = first.key;
    ++std::get<MakeTransfer>(calls.back().operations.front()).amount;
    turn.send(door, Submit{signed_calls(turn, std::move(calls))});
    turn.count("sent one key with two contents");
  }
}

// It claims to have read its book far beyond the end, and to where counters overflow.
void far_ids(const Turn& turn) {
  std::vector<Call> calls;
  for (const TransferId read_to : {far_id, far_id + turn.gateway.last_id, ~TransferId{0}})
    calls.emplace_back(payment(turn)).read_to = read_to;
  send_to_all(turn, Submit{signed_calls(turn, std::move(calls))}, "sent a far id");
}

// Valid requests of the largest, a middling and the smallest size, and every kind of query.
void flood(const Turn& turn) {
  const GatewayId gateway = turn.gateway.id;
  const TransferId old_id = turn.gateway.last_id / 2;
  const u64 query = turn.runtime.random();
  const std::vector<LedgerRead> reads(limits::operations_per_request, ReadMember{});
  send_to_all(turn, Submit{signed_request(turn, {.reads = reads})}, "sent the largest request");
  send_to_all(turn,
              Submit{signed_request(turn, {.reads = {reads.begin(), reads.begin() + middling_operations}})},
              "sent a middling request");
  send_to_all(turn, Submit{signed_calls(turn, {payment(turn)})}, "sent a transfer");
  send_to_all(turn, signed_query(turn, FindVerdict{query, gateway, gateway, old_id, 1}), "sent a query");
  send_to_all(
      turn,
      signed_query(turn, WalkAccount{query + 1, gateway, own_account(turn), 0, limits::entries_per_query, 1}),
      "sent a query");
  send_to_all(turn,
              signed_query(turn, ReadPage{query + 2, {gateway, FeedAfter{old_id}, PageQuery::max_entries}}),
              "sent a query");
  for (std::size_t count = 0; count < probes_per_turn; ++count)
    send_to_all(turn, Probe{query}, "sent a probe");
}

// To a door they look like a busy member's. The tags are false, so each replica checks each signature.
void single_transfers(const Turn& turn) {
  GatewayRequest request = signed_calls(turn, {payment(turn)});
  request.tags.resize(turn.cluster.seats());
  send_to_all(turn, Submit{request}, "sent a transfer");
}

// Some prove a key and some never start to.
void idle_connections(const Turn& turn) {
  for (const Address& door : turn.doors) {
    if (turn.wires.call_as_stranger(door, {}, idle_time)) turn.count("left a connection idle");
    if (turn.wires.call_bare(door, {}, Duration(5s))) turn.count("left a handshake unfinished");
  }
}

constexpr Mischief kinds[] = {
    {"bad-signatures", bad_signatures, 1000},
    {"bad-tags", bad_tags, 1000},
    {"two-contents", two_contents, 250},
    {"far-ids", far_ids, 250},
    {"flood", flood, 2000},
    {"single-transfers", single_transfers, 10'000},
    {"idle-connections", idle_connections, 250},
};

}  // namespace

void StolenGateway::learn(const GatewayResult& result) {
  admissions = std::max(admissions, result.admissions);
  for (const ReadResult& read : result.reads) {
    if (const auto* book = std::get_if<BookReading>(&read)) last_id = std::max(last_id, book->last_id);
  }
}

std::span<const Mischief> all_mischief() {
  return kinds;
}

const Mischief* find_mischief(std::string_view name) {
  const auto* found = std::ranges::find(kinds, name, &Mischief::name);
  return found != std::end(kinds) ? found : nullptr;
}

}  // namespace keelhold::attack
