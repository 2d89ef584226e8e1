#include "audit/door_source.hpp"

namespace keelhold {

DoorSource::Caller::Caller(DoorSource& source, const SigningKey& own_key,
                           std::function<Request()> make_canary)
    : key(own_key),
      links(source.shell_.links_for(key)),
      router(source.trust_, source.shell_.runtime(), *links, key, std::move(make_canary)) {
  links->attach(router);
}

DoorSource::DoorSource(const Cluster& cluster, ToolShell& shell, const SigningKey& operator_key,
                       std::vector<KeySeed> gateway_seeds, Duration patience)
    : cluster_(cluster),
      shell_(shell),
      gateway_seeds_(std::move(gateway_seeds)),
      patience_(patience),
      trust_(cluster),
      operator_(*this, operator_key) {}

// A header that a door merely shows may be as old as a lease. That of a read which is ordered now is not.
Expected<AttestedHeader> DoorSource::read_header() {
  std::optional<AttestedHeader> read;
  operator_.router.submit(ledger_read(draw_nonce(shell_.runtime())),
                          [&](const Answer& answer) { read = *answer.attested; });
  if (!run_until([&] { return read.has_value(); })) {
    return failure("could not learn where the journal ends: {}", operator_.router.trouble());
  }
  return std::move(*read);
}

Expected<BlockHeader> DoorSource::newest_header() {
  return read_header().map(&AttestedHeader::header);
}

Expected<Receipt> DoorSource::receipt(Position position) {
  const auto attested = read_header();
  KEELHOLD_TRY(attested);
  const BlockHeader& header = attested->header;
  if (position >= header.journal_size) {
    return failure("the journal has only {} entries", header.journal_size);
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
  operator_.router.ask({question, examine, [] { return true; }});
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
      operator_.router.ask(slice_query(cluster_, header, unasked, [&arrived, unasked](HashedSlice slice) {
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
    if (const auto read = read_together(rest.first(count), results); !read) {
      readers_.clear();  // with the reads that they still wait for
      return tl::unexpected(read.error());
    }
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
    GatewayOrder order{.gateway = orders[index].gateway,
                       .key = caller.key.public_key(),
                       .nonce = draw_nonce(shell_.runtime())};
    for (const AccountId account : orders[index].accounts)
      order.operations.emplace_back(ReadAccount{account});
    const Signature signature = cluster_.sign(caller.key, digest_of(order));
    caller.router.submit(GatewayRequest{std::move(order), signature},
                         [&, index](const Answer& answer) { answers[index] = answer.result; });
  }
  for (std::size_t index = 0; index < orders.size(); ++index) {
    const GatewayId gateway = orders[index].gateway;
    if (!run_until([&] { return answers[index].has_value(); })) {
      return failure("could not read balances as gateway {}: {}", gateway, reader(gateway).router.trouble());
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
  // Without canaries, a slow door could stretch each of an audit's many reads to seconds.
  const auto make_canary = [this, gateway, key]() -> Request {
    const GatewayOrder order{gateway, key.public_key(), draw_nonce(shell_.runtime()), 0, {ReadNextId{}}};
    return GatewayRequest{order, cluster_.sign(key, digest_of(order))};
  };
  return readers_.try_emplace(gateway, *this, key, make_canary).first->second;
}

bool DoorSource::run_until(const std::function<bool()>& is_done) {
  const auto poll = [this] {
    Time wake = operator_.router.poll();
    for (auto& [gateway, caller] : readers_) wake = std::min(wake, caller.router.poll());
    return wake;
  };
  return shell_.run_until(poll, is_done, patience_);
}

}  // namespace keelhold
