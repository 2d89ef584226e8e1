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

Transfer payment(const Turn& turn, TransferId id, Amount amount) {
  return {id, own_account(turn), turn.runtime.random() % turn.cluster.genesis().opening.accounts, amount};
}

GatewayRequest signed_request(const Turn& turn, TransferId floor, std::vector<Operation> operations) {
  GatewayOrder order{turn.gateway.id, turn.gateway.key.public_key(), {}, floor, std::move(operations)};
  encode_at(order.nonce.data(), turn.runtime.random());
  const Signature signature = turn.cluster.sign(turn.gateway.key, digest_of(order));
  return {std::move(order), signature};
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
  const TransferId id = turn.gateway.next_id++;
  GatewayRequest request = signed_request(turn, id, {payment(turn, id, 1)});
  for (std::size_t count = 0; count < forgeries_per_turn; ++count) {
    ++std::get<Transfer>(request.order.operations.front()).amount;
    send_to_all(turn, Submit{request}, "sent a bad signature");
  }
}

// A false signature, and a good tag for the door alone. The door packs it, and nobody else can vouch for it.
void bad_tags(const Turn& turn) {
  for (std::size_t door = 0; door < turn.doors.size(); ++door) {
    const LeaseTerms& replica = turn.greetings[door]->lease.terms;
    const TransferId id = turn.gateway.next_id++;
    GatewayRequest request = signed_request(turn, id, {payment(turn, id, 1)});
    ++std::get<Transfer>(request.order.operations.front()).amount;
    request.tags.resize(turn.cluster.seats());
    const TagKey key = derive_tag_key(turn.cluster, turn.gateway.key, replica.key).value_or(TagKey{});
    request.tags.at(replica.seat) = tag_of(key, digest_of(request.order));
    turn.send(door, Submit{request});
    turn.count("sent a tag for the door alone");
  }
}

// Through every door at once, and twice within each request.
void two_contents(const Turn& turn) {
  const TransferId id = turn.gateway.next_id++;
  const TransferId floor = id - limits::id_window / 2;
  for (std::size_t door = 0; door < turn.doors.size(); ++door) {
    turn.send(door, Submit{signed_request(turn, floor, {payment(turn, id, 1), payment(turn, id, 2)})});
    turn.count("sent one id with two contents");
  }
}

// Far beyond the window. Now and then the floor leaps after them, and rarely to where counters overflow.
void far_ids(const Turn& turn) {
  const TransferId near = turn.gateway.next_id++;
  const TransferId last = ~TransferId{0} - turn.runtime.random() % (2 * limits::id_window);
  const u64 draw = turn.runtime.random() % 1000;
  const TransferId floor = draw == 0 ? last : draw < 100 ? far_id + near : near;
  const std::vector<Operation> operations{payment(turn, 2 * far_id, 1), payment(turn, far_id + near, 1),
                                          payment(turn, last, 1), ReadNextId{}};
  send_to_all(turn, Submit{signed_request(turn, floor, operations)}, "sent a far id");
}

// Valid requests of the largest, a middling and the smallest size, and every kind of query.
void flood(const Turn& turn) {
  const GatewayId gateway = turn.gateway.id;
  const TransferId id = turn.gateway.next_id++;
  const std::vector<Operation> reads(limits::operations_per_request, ReadNextId{});
  send_to_all(turn, Submit{signed_request(turn, 0, reads)}, "sent the largest request");
  send_to_all(turn, Submit{signed_request(turn, 0, {reads.begin(), reads.begin() + middling_operations})},
              "sent a middling request");
  send_to_all(turn, Submit{signed_request(turn, id, {payment(turn, id, 1)})}, "sent a transfer");
  send_to_all(turn, signed_query(turn, FindVerdict{2 * id, gateway, id / 2, 1}), "sent a query");
  send_to_all(turn,
              signed_query(
                  turn, WalkAccount{2 * id + 1, gateway, own_account(turn), 0, limits::entries_per_query, 1}),
              "sent a query");
  for (std::size_t count = 0; count < probes_per_turn; ++count) send_to_all(turn, Probe{id}, "sent a probe");
}

// To a door they look like a busy member's. The tags are false, so each replica checks each signature.
void single_transfers(const Turn& turn) {
  const TransferId id = turn.gateway.next_id++;
  GatewayRequest request = signed_request(turn, id, {payment(turn, id, 1)});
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

std::span<const Mischief> all_mischief() {
  return kinds;
}

const Mischief* find_mischief(std::string_view name) {
  const auto* found = std::ranges::find(kinds, name, &Mischief::name);
  return found != std::end(kinds) ? found : nullptr;
}

}  // namespace keelhold::attack
