#include "audit/door_source.hpp"

#include "io/random.hpp"

namespace keelhold {

DoorSource::Caller::Caller(DoorSource& source, const SigningKey& own_key,
                           std::function<Request()> make_sample)
    : key(own_key),
      sockets(source.loop_, source.handshaker_, key),
      courier(source.trust_, source.loop_, sockets, key.public_key(), std::move(make_sample)) {
  sockets.attach(courier);
}

DoorSource::DoorSource(const Cluster& cluster, const SigningKey& operator_key,
                       std::vector<KeySeed> gateway_seeds, Duration patience)
    : cluster_(cluster),
      gateway_seeds_(std::move(gateway_seeds)),
      patience_(patience),
      trust_(cluster),
      operator_(*this, operator_key) {}

Expected<AttestedHeader> DoorSource::fetch_header() {
  std::optional<AttestedHeader> fetched;
  operator_.courier.fetch_header([&](const AttestedHeader& attested) { fetched = attested; });
  if (!run_until([&] { return fetched.has_value(); })) {
    return failure("could not get an attested header: {}", operator_.courier.trouble());
  }
  return std::move(*fetched);
}

Expected<BlockHeader> DoorSource::newest_header() {
  const auto attested = fetch_header();
  KEELHOLD_TRY(attested);
  note(attested->header);
  return newest_;
}

Expected<Receipt> DoorSource::receipt(Position position) {
  const auto attested = fetch_header();
  KEELHOLD_TRY(attested);
  const BlockHeader& header = attested->header;
  if (position >= header.journal_size) {
    return failure("the newest journal that a door would show has only {} entries", header.journal_size);
  }
  std::optional<ProvenEntry> found;
  auto examine = [&](const FromDoor& reply) {
    const auto* run = std::get_if<JournalRun>(&reply);
    if (run == nullptr) return Query::Finding::lie;
    if (run->entries.empty()) return Query::Finding::not_here;
    const auto entry = decode<JournalEntry>(run->entries);
    if (!entry || !is_included({position, *entry, run->path}, header)) return Query::Finding::lie;
    found = ProvenEntry{position, *entry, run->path};
    return Query::Finding::answered;
  };
  const ReadJournal question{.start = position, .count = 1, .journal_size = header.journal_size};
  operator_.courier.ask({question, examine, [] { return true; }});
  if (!run_until([&] { return found.has_value(); })) {
    return failure("no door could prove the entry at position {}", position);
  }
  return Receipt{cluster_.id(), std::move(*found), *attested};
}

Expected<> DoorSource::read_journal(Position start, const BlockHeader& header, const TakeSlice& take) {
  const u64 width = slice_entries(cluster_);
  std::map<Position, HashedSlice> arrived;
  Position unasked = start;
  for (Position next = start; next < header.journal_size; next += width) {
    for (; unasked < std::min(header.journal_size, next + slices_ahead * width); unasked += width) {
      operator_.courier.ask(slice_query(cluster_, header, unasked, [&arrived, unasked](HashedSlice slice) {
        arrived.emplace(unasked, std::move(slice));
      }));
    }
    if (!run_until([&] { return arrived.contains(next); })) {
      return failure("no door could prove the journal's entries from position {} on", next);
    }
    KEELHOLD_TRY(take(arrived.extract(next).mapped()));
  }
  return {};
}

Expected<std::vector<OperationResult>> DoorSource::read_accounts(const std::vector<Reads>& orders) {
  std::vector<OperationResult> results;
  for (std::span<const Reads> rest = orders; !rest.empty();) {
    if (readers_.size() >= most_readers) readers_.clear();
    const std::size_t count = std::min(rest.size(), orders_at_once);
    KEELHOLD_TRY(read_together(rest.first(count), results));
    rest = rest.subspan(count);
  }
  return results;
}

std::optional<PublicKey> DoorSource::key_of(GatewayId gateway) {
  if (gateway >= gateway_seeds_.size()) return std::nullopt;
  return SigningKey(gateway_seeds_[gateway]).public_key();
}

Expected<> DoorSource::read_together(std::span<const Reads> orders, std::vector<OperationResult>& results) {
  std::vector<std::optional<Result>> answers(orders.size());
  for (std::size_t index = 0; index < orders.size(); ++index) {
    Caller& caller = reader(orders[index].gateway);
    GatewayOrder order{
        .gateway = orders[index].gateway, .key = caller.key.public_key(), .nonce = random_bytes<Nonce>()};
    for (const AccountId account : orders[index].accounts)
      order.operations.emplace_back(ReadAccount{account});
    const Signature signature = cluster_.sign(caller.key, digest_of(order));
    caller.courier.submit(GatewayRequest{std::move(order), signature}, [&, index](const Answer& answer) {
      note(answer.attested->header);
      answers[index] = answer.result;
    });
  }
  for (std::size_t index = 0; index < orders.size(); ++index) {
    const GatewayId gateway = orders[index].gateway;
    if (!run_until([&] { return answers[index].has_value(); })) {
      return failure("could not read balances as gateway {}: {}", gateway, reader(gateway).courier.trouble());
    }
    const std::vector<OperationResult>& reads = answers[index]->operations;
    if (reads.front().outcome == Outcome::not_admitted) {
      return failure("could not read balances as gateway {}: its key is not admitted", gateway);
    }
    results.insert(results.end(), reads.begin(), reads.end());
  }
  return {};
}

DoorSource::Caller& DoorSource::reader(GatewayId gateway) {
  if (const auto found = readers_.find(gateway); found != readers_.end()) return found->second;
  const SigningKey key(gateway_seeds_.at(gateway));
  // Without samples, a slow door could stretch each of an audit's many reads to seconds.
  const auto make_sample = [this, gateway, key]() -> Request {
    const GatewayOrder order{gateway, key.public_key(), random_bytes<Nonce>(), 0, {ReadNextId{}}};
    return GatewayRequest{order, cluster_.sign(key, digest_of(order))};
  };
  return readers_.try_emplace(gateway, *this, key, make_sample).first->second;
}

void DoorSource::note(const BlockHeader& header) {
  if (header.height >= newest_.height) newest_ = header;
}

bool DoorSource::run_until(const std::function<bool()>& is_done) {
  const Time deadline = loop_.now() + patience_;
  loop_.run([&] {
    Time wake = std::min(deadline, operator_.courier.poll());
    for (auto& [gateway, caller] : readers_) wake = std::min(wake, caller.courier.poll());
    if (is_done() || loop_.now() >= deadline) loop_.stop();
    return wake;
  });
  return is_done();
}

}  // namespace keelhold
