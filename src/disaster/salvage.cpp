#include "disaster/salvage.hpp"

#include <fmt/ranges.h>

#include "disaster/findings.hpp"
#include "disaster/reenactment.hpp"
#include "disaster/surviving_history.hpp"

namespace keelhold {
namespace {

constexpr std::size_t entry_bytes = JournalEntry::encoded_bytes;

std::string segment_name(SegmentNumber number) {
  return to_string(NodeId{0, number});
}

tl::unexpected<Error> disputed(std::string_view what) {
  return failure(
      "{}: add --trust-seat N for the seat that is furthest ahead of those that you know were not broken "
      "into, "
      "or --ignore-seat N for one that was",
      what);
}

tl::unexpected<Error> disputed(const Remains& remains, const Trail& trail, const LockChoices& choices) {
  std::string what;
  for (const LogFlaw& flaw : remains.flaws) what += to_string(flaw) + "; ";
  what += *trail.dispute;
  if (!trail.is_dispute_about_locks) return disputed(what);
  if (!choices.accepted.empty()) {
    const Seat furthest = std::ranges::max(choices.accepted, {}, [&](Seat seat) {
      return remains.reach.contains(seat) ? remains.reach.at(seat) : Height{};
    });
    return failure(
        "{0}. They may also hold saved transfers, and accepting those seats' locks is not enough. Add more "
        "survivors, or --trust-seat {1} to keep all that seat {1} has, which is furthest ahead of the seats "
        "that you accept. Only if you cannot trust it, add --leave-out-unconfirmed to give up the rest and "
        "list its requests",
        what, furthest);
  }
  return failure(
      "{}. They may also hold saved transfers. Add more survivors, or --accept-locks N for each seat that "
      "you know was not broken into. If that is not enough, --trust-seat N keeps all that seat N has. If you "
      "can vouch for no seat, add --leave-out-unconfirmed to list their requests and not execute them",
      what);
}

std::vector<Seat> survivors_of(const Remains& remains) {
  return {remains.survivors.begin(), remains.survivors.end()};
}

// Every survivor that is not shown to be a witness has a flaw, so whatever is unknown lowers the claim.
std::vector<LogFlaw> flaws_of(const Remains& remains, const Trail& trail) {
  std::set<LogFlaw> flaws = remains.flaws;
  for (const Seat seat : trail.unfollowed) flaws.insert({seat, LogFlaw::Kind::unfollowed});
  for (const Seat seat : remains.survivors) {
    if (!trail.witnesses.contains(seat) && !trail.unfollowed.contains(seat))
      flaws.insert({seat, LogFlaw::Kind::unseated});
  }
  return {flaws.begin(), flaws.end()};
}

// Damage may hide a saved transfer, unless the intact logs include f + 1 honest ones. To trust a seat is to
// give up what the others hold anyway. A torn write is what a power cut leaves, so that is only reported.
Expected<> check_damage(const Cluster& cluster, const Remains& remains, std::optional<Seat> trusted) {
  const std::vector<LogFlaw> flaws(remains.flaws.begin(), remains.flaws.end());
  if (!trusted && intact_logs(survivors_of(remains), flaws).size() >= cluster.quorum()) return {};
  for (const LogFlaw& flaw : flaws) {
    const bool is_damage = flaw.kind == LogFlaw::Kind::unreadable || flaw.kind == LogFlaw::Kind::damaged;
    if (!is_damage || flaw.seat != trusted.value_or(flaw.seat)) continue;
    return failure(
        "{}, so a saved transfer may be missing: copy that disk again or add other survivors, or else read "
        "--examine and add --accept-damage",
        to_string(flaw));
  }
  return {};
}

class Salvager {
 public:
  Salvager(const Cluster& cluster, const SalvageOrders& orders, const SegmentSink& sink,
           const Remains& remains, const Trail& trail, JournalPrefix proved)
      : cluster_(cluster),
        history_(cluster, remains, trail),
        orders_(orders),
        sink_(sink),
        remains_(remains),
        trail_(trail),
        proved_(proved),
        stragglers_(cluster, remains, trail.certain),
        reenactment_(cluster, orders.opening_keys) {}

  Expected<> run() {
    if (trail_.state) KEELHOLD_TRY(take_journal(trail_.state->ledger().journal()));
    while (segments_end() > sealed()) {
      const auto taken = take_later_segment();
      KEELHOLD_TRY(taken);
      if (!*taken) break;
    }
    if (journal().size() < proved_.size) return contradiction("it ends too soon");
    // A block without entries moves the time too, and no entry may be dated before a time that a block has
    // shown.
    if (trail_.state && trail_.state->ledger().era() == reenactment_.ledger().era())
      reenactment_.advance_to(trail_.state->chain().header.time);
    take_stragglers();
    for (const SealedSegment& segment : journal().take_sealed()) KEELHOLD_TRY(sink_(segment));
    return {};
  }

  Salvaged finish(bool was_disputed) {
    const std::set<Seat> accepted = was_disputed ? orders_.locks.accepted : std::set<Seat>{};
    const Descent descent{.origin = cluster_.ledger_id(),
                          .parent = cluster_.id(),
                          .time = reenactment_.time(),
                          .journal_size = journal().size(),
                          .journal_root = journal().root(),
                          .proved_size = proved_.size,
                          .survivors = survivors_of(remains_),
                          .trusted = was_disputed || used_trust_ ? orders_.trusted : std::nullopt,
                          .accepted = {accepted.begin(), accepted.end()},
                          .flaws = flaws_of(remains_, trail_)};
    return {std::move(reenactment_.ledger()), descent, std::move(left_out_)};
  }

 private:
  Journal& journal() { return reenactment_.ledger().journal(); }
  SegmentNumber sealed() { return journal().sealed(); }

  static tl::unexpected<Error> contradiction(std::string_view how) {
    return failure(
        "the survivors' journal cannot be right, as {}: a seat has lied, so change --trust-seat or add "
        "--ignore-seat",
        how);
  }

  SegmentNumber segments_end() const {
    SegmentNumber end = 0;
    for (const auto& [range, disk] : remains_.segments) end = std::max(end, range.end);
    return end;
  }

  Expected<> take_journal(const Journal& followed) {
    for (SegmentNumber number = 0; number < followed.sealed(); ++number) {
      const auto root = history_.root_of(number);
      const auto entries = root ? history_.entries_with({{0, number}, *root}) : std::nullopt;
      if (!entries) {
        return failure(
            "no survivor has {} intact{}, and a ledger cannot run without its history: add a store that has "
            "it",
            segment_name(number), root ? "" : " with the pages above it");
      }
      KEELHOLD_TRY(take_segment(*root, *entries));
    }
    KEELHOLD_TRY(take_entries(followed.tail_entries()));
    if (journal().root() != followed.root())
      return contradiction("its last entries break the ledger's rules");
    return {};
  }

  // A store may have outlived its seat's replica, and be ahead of every surviving log. But nothing shows when
  // a segment's file was written, so an attacker that moves could have left it in any number of seats. Only
  // the trusted seat's word counts.
  Expected<bool> take_later_segment() {
    std::set<Seat> ahead;
    for (const auto& [range, disk] : remains_.segments) {
      if (range.end > sealed()) ahead.insert(disk.seat);
    }
    if (!orders_.trusted) {
      // The operators have given up those seats' last blocks, and so the segments that those blocks sealed.
      const auto is_unfollowed = [&](Seat seat) { return trail_.unfollowed.contains(seat); };
      if (orders_.locks.leave_out && ahead.size() < cluster_.weak_quorum() &&
          std::ranges::all_of(ahead, is_unfollowed))
        return false;
      return disputed(fmt::format("nothing confirms {}, and seats {} claim segments up to {}",
                                  segment_name(sealed()), ahead, segment_name(segments_end() - 1)));
    }
    used_trust_ = true;
    if (!ahead.contains(*orders_.trusted)) {
      if (ahead.size() < cluster_.weak_quorum()) return false;
      // Most likely they are right, so their segments are not given up unasked.
      return failure(
          "seats {} have segments from {} on, and the trusted seat has none: trust one of them, or leave "
          "them out with --ignore-seat",
          ahead, segment_name(sealed()));
    }
    std::map<Digest, Bytes> versions;
    for (const SurvivingDisk& disk : history_.holders_of(sealed())) {
      if (disk.seat != orders_.trusted) continue;
      for (auto& [root, entries] : history_.versions_on(disk, sealed())) {
        if (entries) versions[root] = std::move(*entries);
      }
    }
    if (versions.empty()) {
      return failure(
          "seat {} has no intact {}: copy its disks again, or add or trust another survivor. To give up the "
          "journal from there on, remove that segment and the later ones from the copy",
          *orders_.trusted, segment_name(sealed()));
    }
    if (versions.size() > 1)
      return contradiction(fmt::format("the trusted seat's disks differ on {}", segment_name(sealed())));
    return take_segment(versions.begin()->first, versions.begin()->second).map([] { return true; });
  }

  Expected<> take_segment(const Digest& root, ByteView entries) {
    const SegmentNumber number = sealed();
    KEELHOLD_TRY(take_entries(entries.subspan(journal().tail_entries().size())));
    const SealedSegment segment = journal().take_sealed().at(0);
    if (segment.root != root)
      return contradiction(fmt::format("{} does not follow from what goes before", segment_name(number)));
    return sink_(segment);
  }

  // Whoever is trusted, the journal must begin with what f + 1 seats agree on.
  Expected<> take_entries(ByteView entries) {
    stragglers_.drop_recorded(entries);
    const u64 size = journal().size();
    const bool passes_mark = size < proved_.size && proved_.size - size <= entries.size() / entry_bytes;
    const std::size_t split = passes_mark ? (proved_.size - size) * entry_bytes : 0;
    auto applied = reenactment_.apply(entries.first(split));
    if (applied && passes_mark && journal().root() != proved_.root)
      return contradiction("it differs from what other seats agree on");
    if (applied) applied = reenactment_.apply(entries.subspan(split));
    return applied ? applied : contradiction(applied.error().message);
  }

  // Only a revocation is executed, if its serial is due: it pays nobody, and without it a stolen key could
  // spend. Any other order may have been withdrawn in a lost block, and given again under a later serial.
  void take_stragglers() {
    stragglers_.drop_spent(reenactment_.next_serial());
    left_out_.transfers = stragglers_.transfers(reenactment_.ledger());
    for (const OperatorOrder& order : stragglers_.orders()) {
      const bool is_due = order.serial == reenactment_.next_serial();
      if (is_due && std::holds_alternative<RevokeGateway>(order.action)) {
        reenactment_.execute(order);
      } else {
        left_out_.orders.push_back(order);
      }
    }
  }

  const Cluster& cluster_;
  SurvivingHistory history_;
  const SalvageOrders& orders_;
  const SegmentSink& sink_;
  const Remains& remains_;
  const Trail& trail_;
  const JournalPrefix proved_;
  bool used_trust_ = false;
  Stragglers stragglers_;
  LeftOut left_out_;
  Reenactment reenactment_;
};

}  // namespace

std::set<Seat> blank_logs(const Remains& remains) {
  std::set<Seat> seats = remains.survivors;
  std::erase_if(seats, [&](Seat seat) { return remains.reach.at(seat) > Height{}; });
  for (const auto& [height, held] : remains.locks) seats.erase(held.author.seat);
  return seats;
}

Expected<Salvaged> salvage(const Cluster& cluster, const SalvageOrders& orders, const SegmentSink& sink) {
  auto remains = read_remains(cluster, orders.disks);
  KEELHOLD_TRY(remains);
  // Taken for damage, such files would be given up with all that they hold.
  if (!remains->other_release.empty()) {
    return failure(
        "seats {} have files from another release of Keelhold: recover with the release that wrote them. If "
        "an "
        "intruder did, remove that disk from the copy, or add --ignore-seat",
        remains->other_release);
  }
  if (const std::set<Seat> blank = blank_logs(*remains); blank.size() > orders.most_blank_logs) {
    for (const Seat seat : blank) remains->flaws.insert({seat, LogFlaw::Kind::unseated});
  }
  if (remains->checkpoints.empty() && remains->segments.empty()) {
    return failure(
        "these disks hold no checkpoint or segment of this cluster: check which seat each one belongs to");
  }
  const Trail checked = follow_trail(cluster, *remains, {});
  if (orders.refuse_damage) KEELHOLD_TRY(check_damage(cluster, *remains, orders.trusted));
  const Trail believed =
      checked.dispute ? follow_trail(cluster, *remains, orders.trusted, orders.locks) : Trail{};
  if (believed.dispute)
    return orders.trusted ? failure("{}", *believed.dispute) : disputed(*remains, believed, orders.locks);
  if (checked.dispute && orders.trusted && !believed.state && remains->survivors.contains(*orders.trusted)) {
    return failure(
        "seat {} has no intact checkpoint: trust another, or remove the replicas' disks to recover from "
        "stores alone",
        *orders.trusted);
  }
  Salvager salvager(cluster, orders, sink, *remains, checked.dispute ? believed : checked, checked.proved);
  KEELHOLD_TRY(salvager.run());
  return salvager.finish(checked.dispute.has_value());
}

}  // namespace keelhold
