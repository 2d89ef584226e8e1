#include "disaster/salvage.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "audit/any_entry.hpp"
#include "disaster/findings.hpp"
#include "disaster/holes.hpp"
#include "disaster/reenactment.hpp"
#include "disaster/rival_segments.hpp"
#include "disaster/stored_state.hpp"
#include "disaster/surviving_history.hpp"
#include "history/stored_tail.hpp"
#include "storage/checkpoint_file.hpp"

namespace keelhold {
namespace {

// Stands in if nothing that survived has a time. It is before every real block, and as an id it is far beyond
// any that was counted up from 1.
constexpr Time undated_recovery{1'000'000'000s};

Expected<> check_runnable(LedgerVersion version) {
  if (version <= newest_ledger_version) return {};
  return failure("the operators have raised the ledger to version {}: recover with a release that can run it",
                 version);
}

Expected<> check_runnable(const Ledger& ledger) {
  return check_runnable(ledger.state().counters().version);
}

// The lost cluster's own leap may be lost too. If this clock is behind that one, as behind the ledger's own
// numbers, the date is added to it.
Time leap_date(const Cluster& lost, Time clock) {
  const u64 mark = leap_target(lost.positions().number_of(lost.first_entries()),
                               entry_mark(std::max(clock, undated_recovery)));
  const Time date{Duration(mark)};
  return is_date(date) ? date : undated_recovery;
}

std::optional<Time> format1_ended(const Trail& trail) {
  if (!trail.state) return std::nullopt;
  return trail.state->ledger().state().counters().format1_ended;
}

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

// Operators trust a seat that a refusal names, and would lose whatever it lacks.
struct FurthestSegments {
  explicit FurthestSegments(const Remains& remains) {
    for (const auto& [range, disk] : remains.segments) {
      if (range.end > end) seats.clear();
      end = std::max(end, range.end);
      if (range.end == end) seats.insert(disk.seat);
    }
  }

  SegmentNumber end = 0;
  std::set<Seat> seats;
};

// By the entries that each seat has, in segments or in a stored checkpoint from after the trail's state.
struct FurthestStores {
  FurthestStores(const Cluster& cluster, const Remains& remains, const Trail& trail, bool accepts_loss) {
    for (const auto& [range, disk] : remains.segments) add(disk.seat, range.end * cluster.segment_entries());
    for (const auto& [seat, stored] : stored_sizes(cluster, remains, trail, accepts_loss)) {
      if (stored) add(seat, *stored);
    }
  }

  void add(Seat seat, u64 entries) {
    if (entries > size) seats.clear();
    size = std::max(size, entries);
    if (entries == size) seats.insert(seat);
  }

  // The end of a refusal. Nothing unless they have more than it has spoken of.
  std::string beyond(u64 entries) const {
    if (size <= entries) return "";
    return fmt::format(". But that is only {} entries, and seats {} are FURTHER AHEAD, with {} in their stores",
                       entries, seats, size);
  }

  u64 size = 0;
  std::set<Seat> seats;
};

// Nothing unless a store has more than the longest log leads to.
std::string stores_beyond_logs(const Cluster& cluster, const Remains& remains, bool accepts_loss) {
  const auto longest = std::ranges::max_element(remains.reach, {}, [](const auto& one) { return one.second; });
  if (longest == remains.reach.end()) return "";
  const Trail trail = follow_trail(cluster, remains, longest->first);
  return FurthestStores(cluster, remains, trail, accepts_loss)
      .beyond(trail.state ? trail.state->ledger().journal().size() : 0);
}

tl::unexpected<Error> disputed_checkpoints(const Cluster& cluster, const Remains& remains, bool accepts_loss) {
  const FurthestStores furthest(cluster, remains, {}, accepts_loss);
  return disputed(fmt::format("nothing confirms the stores' checkpoints, and seats {} reach furthest, with {} entries",
                              furthest.seats, furthest.size));
}

tl::unexpected<Error> disputed(const Cluster& cluster, const Remains& remains, const Trail& trail,
                               const SalvageOrders& orders) {
  const LockChoices& choices = orders.locks;
  std::string what;
  for (const LogFlaw& flaw : trail.flaws) what += to_string(flaw) + "; ";
  what += *trail.dispute + stores_beyond_logs(cluster, remains, orders.accept_lost_history);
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
// `are_old`: the logs lack something that was in force, so none of them was in use to the end.
std::vector<LogFlaw> flaws_of(const Cluster& cluster, const Remains& remains, const Trail& trail,
                              bool are_old) {
  std::set<LogFlaw> flaws = trail.flaws;
  for (const Seat seat : trail.unfollowed) flaws.insert({seat, LogFlaw::Kind::unfollowed});
  for (const Seat seat : remains.survivors) {
    if ((are_old || !trail.witnesses.contains(seat)) && !trail.unfollowed.contains(seat))
      flaws.insert({seat, LogFlaw::Kind::unseated});
  }
  // With fewer intact logs, the findings already say that those must have been in use to the end.
  const std::vector<Seat> intact = intact_logs(survivors_of(remains), {flaws.begin(), flaws.end()});
  for (const Seat seat : intact) {
    if (intact.size() >= cluster.quorum() && !trail.witnessed.contains(seat))
      flaws.insert({seat, LogFlaw::Kind::unwitnessed});
  }
  return {flaws.begin(), flaws.end()};
}

// Damage may hide a saved transfer, unless the intact logs include f + 1 honest ones. To trust a seat is to
// give up what the others hold anyway. A torn write is what a power cut leaves, so that is only reported.
Expected<> check_damage(const Cluster& cluster, const Remains& remains, const Trail& trail, std::optional<Seat> trusted) {
  const std::vector<LogFlaw> flaws(trail.flaws.begin(), trail.flaws.end());
  if (!trusted && intact_logs(survivors_of(remains), flaws).size() >= cluster.quorum()) return {};
  for (const LogFlaw& flaw : flaws) {
    const bool is_damage = flaw.kind == LogFlaw::Kind::unreadable || flaw.kind == LogFlaw::Kind::damaged;
    if (!is_damage || flaw.seat != trusted.value_or(flaw.seat)) continue;
    std::set<std::string> disks;
    for (const Remains::DiskFlaw& found : remains.disk_flaws) {
      if (found.flaw == flaw) disks.insert(found.disk);
    }
    return failure(
        "{}, so a saved transfer may be missing: copy that disk again ({}) or add other survivors, or else "
        "read --examine and add --accept-damage",
        to_string(flaw), fmt::join(disks, ", "));
  }
  return {};
}

class Salvager {
 public:
  // `given` is the trail's state, if the stores are kept.
  Salvager(const Cluster& cluster, const SalvageOrders& orders, const SegmentSink& sink,
           const Remains& remains, const Trail& trail, JournalPrefix proved,
           std::optional<LedgerState> given = {})
      : cluster_(cluster),
        history_(cluster, remains, trail),
        orders_(orders),
        sink_(sink),
        remains_(remains),
        trail_(trail),
        proved_(proved),
        stragglers_(cluster, remains, trail.certain),
        reenactment_(
            given ? Reenactment(cluster, std::move(*given), trail.state->ledger().journal(), last_entry())
                  : Reenactment(cluster, orders.opening_keys, format1_ended(trail))) {}

  Expected<> run() {
    // The last entry has been looked for, and a failed read must not pass for its loss.
    if (lacks_last_entry_) KEELHOLD_TRY(history_.check_all_was_read());
    if (trail_.state && !orders_.keep_stores) KEELHOLD_TRY(take_journal(trail_.state->ledger().journal()));
    if (orders_.accept_lost_history) KEELHOLD_TRY(pass_journal(trail_.state->ledger().journal()));
    if (orders_.keep_stores && !orders_.accept_lost_history) holes_ = unlisted_segments(remains_, sealed());
    while (segments_end() > sealed()) {
      const auto taken = take_later_segment();
      KEELHOLD_TRY(taken);
      if (!*taken) break;
    }
    if (orders_.trusted) KEELHOLD_TRY(take_stored_tail(*orders_.trusted));
    if (journal().size() < proved_.size) return contradiction("it ends too soon");
    return check_stored_checkpoints();
  }

  Expected<Salvaged> finish(bool was_disputed) {
    Time time = reenactment_.time();
    auto ledger = std::move(reenactment_).finish();
    KEELHOLD_TRY(ledger);
    KEELHOLD_TRY(check_runnable(*ledger));
    const bool are_logs_old = ledger->state().delegation().number < orders_.restated.number ||
                              ledger->state().counters().version < orders_.restated_version;
    // A block without entries moves the time too, and no entry may be dated before a time that a block has
    // shown. But the blocks of a closed ledger have held its expiries back.
    if (trail_.state && trail_.state->ledger().era() == ledger->era() && !trail_.state->ledger().is_closed())
      time = std::max(time, trail_.state->chain().header.time);
    const EndOfStores end{ledger->state().next_position(), time};
    LeftOut left_out = std::move(stragglers_).finish(*ledger, time, orders_.restated, orders_.restated_version);
    if (const Delegation& in_force = ledger->state().delegation();
        in_force.number == orders_.restated.number && in_force != orders_.restated) {
      return failure(
          "the disks have another delegation {} in force: have the root sign one with a higher number, and "
          "give it as --delegation",
          in_force.number);
    }
    const std::set<Seat> accepted = was_disputed ? orders_.locks.accepted : std::set<Seat>{};
    Descent descent{.origin = cluster_.ledger_id(),
                    .parent = cluster_.id(),
                    .time = time,
                    .proved_size = proved_.size,
                    .survivors = survivors_of(remains_),
                    .trusted = was_disputed || used_trust_ ? orders_.trusted : std::nullopt,
                    .accepted = {accepted.begin(), accepted.end()},
                    .flaws = flaws_of(cluster_, remains_, trail_, are_logs_old)};
    const bool is_complete =
        !descent.trusted && witnessed_logs(descent.survivors, descent.flaws).size() >= cluster_.quorum();
    if (time == Time{}) descent.time = undated_recovery;
    // Callers may have been told numbers that the journal lacks, even if it is complete by the logs: disks that
    // fell back together are just like those of a cluster that stopped then.
    descent.renumbering = {.date = leap_date(cluster_, orders_.date),
                           .journal_root = ledger->journal().root(),
                           .ledger = digest_of(manifest_of(Height{}, ledger->snapshot()))};
    ledger->clearing().skip_lost_numbers(descent.time, descent.renumbering.date);
    ledger->append_written();
    ledger->set_closed(true);
    descent.renumbering.positions = ledger->state().positions();
    descent.journal_size = ledger->journal().size();
    descent.journal_root = ledger->journal().root();
    KEELHOLD_TRY(hand_on_segments(ledger->journal()));
    std::vector<StoreAhead> ahead;
    for (const auto& [seat, entries] : stores_ahead_) {
      if (!is_complete) ahead.push_back({seat, entries});
    }
    RecoveryTerms terms{static_cast<u8>(cluster_.f()), ledger->state().counters().version,
                        ledger->state().delegation(), std::move(holes_)};
    return Salvaged{std::move(*ledger), descent, std::move(left_out), end, std::move(ahead), std::move(terms),
                    end_behind_gap_ > 0};
  }

 private:
  Journal& journal() { return reenactment_.journal(); }
  SegmentNumber sealed() const { return reenactment_.size() / cluster_.segment_entries(); }

  // Of the trail's journal. Its seed goes into the ledger, as it does when all is executed.
  Bytes last_entry() {
    const Journal& followed = trail_.state->ledger().journal();
    Bytes entries(followed.tail_entries().begin(), followed.tail_entries().end());
    if (entries.empty() && followed.sealed() > 0) {
      const SegmentNumber last = followed.sealed() - 1;
      entries =
          history_.entries_with({{0, last}, history_.root_of(last).value_or(Digest{})}).value_or(Bytes());
    }
    const std::vector<ByteView> each = split_entries(entries);
    lacks_last_entry_ = each.empty();
    return each.empty() ? Bytes() : Bytes(each.back().begin(), each.back().end());
  }

  Expected<> hand_on_segments(Journal& sealer) {
    for (const SealedSegment& segment : sealer.take_sealed()) KEELHOLD_TRY(sink_(segment));
    return {};
  }

  static tl::unexpected<Error> contradiction(std::string_view how) {
    return failure(
        "the survivors' journal cannot be right, as {}: a seat has lied, so change --trust-seat or add "
        "--ignore-seat",
        how);
  }

  SegmentNumber segments_end() const { return FurthestSegments(remains_).end; }

  Expected<> take_journal(const Journal& followed) {
    for (SegmentNumber number = 0; number < followed.sealed(); ++number) {
      const auto root = history_.root_of(number);
      const auto entries = root ? history_.entries_with({{0, number}, *root}) : std::nullopt;
      if (!entries) {
        KEELHOLD_TRY(history_.check_all_was_read());
        return failure(
            "no survivor has {} intact{}, so the balances cannot be worked out again: add a store that has "
            "it. If it is lost everywhere, add --accept-lost-history",
            segment_name(number), root ? "" : " with the pages above it");
      }
      KEELHOLD_TRY(take_entries(*entries));
    }
    KEELHOLD_TRY(take_entries(followed.tail_entries()));
    if (!reenactment_.end_block() || journal().root() != followed.root())
      return contradiction("its last entries break the ledger's rules");
    return {};
  }

  // In place of take_journal(), when the state is given. The stores are kept, and may lack what replicas had.
  Expected<> pass_journal(const Journal& followed) {
    for (SegmentNumber number = 0; number < followed.sealed(); ++number) {
      const std::vector<SurvivingDisk> holders = history_.holders_of(number);
      const bool is_fresh = trail_.sealed.contains(number);
      const auto root = is_fresh || !holders.empty() ? history_.root_of(number) : std::nullopt;
      auto entries = root ? history_.entries_with({{0, number}, *root}) : std::nullopt;
      if (!entries) {
        KEELHOLD_TRY(history_.check_all_was_read());
        if (holes_.empty() || holes_.back().last + 1 < number) holes_.push_back({number});
        holes_.back().last = number;
        continue;
      }
      for (const ByteView entry : split_entries(*entries)) stragglers_.drop_recorded(entry);
      if (is_fresh || std::ranges::count(holders, Role::replica, &SurvivingDisk::role) > 0) {
        KEELHOLD_TRY(sink_({number, *root, std::make_shared<const Bytes>(std::move(*entries)), nullptr,
                            history_.pages_closed_by(number)}));
      }
    }
    for (const ByteView entry : split_entries(followed.tail_entries())) stragglers_.drop_recorded(entry);
    if (followed.size() < proved_.size) return contradiction("it ends too soon");
    const auto root = history_.root_at(proved_.size);
    if (root && *root != proved_.root) return contradiction("it differs from what other seats agree on");
    if (root) return {};
    proved_ = {};
    return history_.check_all_was_read();
  }

  // A store may have outlived its seat's replica, and be ahead of every surviving log. But nothing shows when
  // a segment's file was written, so an attacker that moves could have left it in any number of seats. Only
  // the trusted seat's word counts.
  Expected<bool> take_later_segment() {
    std::set<Seat> ahead;
    for (const auto& [range, disk] : remains_.segments) {
      if (range.end > sealed()) ahead.insert(disk.seat);
    }
    const auto next_of = [&](Seat seat) { return next_segment(cluster_, history_, seat, reenactment_); };
    const std::map<Digest, Bytes> versions = (orders_.trusted ? next_of(*orders_.trusted) : NextSegment{}).versions;
    if (versions.empty() && orders_.trusted) KEELHOLD_TRY(history_.check_all_was_read(orders_.trusted));
    if (versions.empty()) std::erase_if(ahead, [&](Seat seat) { return next_of(seat).has_only_rivals; });
    if (ahead.empty()) return false;
    // Should the journal end here.
    for (const auto& [range, disk] : remains_.segments) {
      if (versions.empty() && ahead.contains(disk.seat))
        note_ahead(disk.seat, range.end * cluster_.segment_entries());
    }
    if (!orders_.trusted) {
      // The operators have given up those seats' last blocks, and so the segments that those blocks sealed.
      const auto is_unfollowed = [&](Seat seat) { return trail_.unfollowed.contains(seat); };
      if (orders_.locks.leave_out && ahead.size() < cluster_.weak_quorum() &&
          std::ranges::all_of(ahead, is_unfollowed))
        return false;
      return disputed(fmt::format("nothing confirms {}, and seats {} claim segments up to {}{}",
                                  segment_name(sealed()), FurthestSegments(remains_).seats,
                                  segment_name(segments_end() - 1),
                                  FurthestStores(cluster_, remains_, trail_, orders_.accept_lost_history)
                                      .beyond(segments_end() * cluster_.segment_entries())));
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
    if (versions.empty()) {
      return failure(
          "seat {} has no intact {}: copy its disks again, or add or trust another survivor. If it is lost "
          "everywhere, --accept-lost-history goes on from a later checkpoint, if that seat has one. To give up the "
          "journal from there on, remove that segment and all that is later from a copy of the store",
          *orders_.trusted, segment_name(sealed()));
    }
    if (versions.size() > 1)
      return contradiction(fmt::format("the trusted seat's disks differ on {}", segment_name(sealed())));
    return take_segment(versions.begin()->second).map([] { return true; });
  }

  // Like a later segment, it is only that seat's word.
  Expected<> take_stored_tail(Seat seat) {
    const auto tail = stored_tail(cluster_, stores_of(remains_, seat), reenactment_.size());
    if (!tail) return in_context(fmt::format("the store of seat {}", seat), tail.error());
    const TailPart& joined = tail->joined;
    if (tail->furthest > joined.end) end_behind_gap_ = tail->furthest;
    if (joined.entries.empty()) return {};
    used_trust_ = true;
    KEELHOLD_TRY(take_entries(joined.entries));
    if (!reenactment_.end_block() || journal().root() != joined.journal_root)
      return contradiction("the trusted seat's last entries, in piece/1, do not follow from what goes before");
    return {};
  }

  // As with later segments, what f + 1 stores have is not given up unasked.
  Expected<> check_stored_checkpoints() {
    // Also those behind a segment that is lost, since --accept-lost-history would keep them.
    auto ahead = stored_sizes(cluster_, remains_, trail_, true, reenactment_.size());
    std::erase_if(ahead, [&](const auto& one) { return one.second && *one.second <= reenactment_.size(); });
    for (const auto& [seat, size] : ahead) {
      if (size) note_ahead(seat, *size);
      // With stores alone, the operators choose a seat by how far each is said to reach.
      if (!size && remains_.survivors.empty())
        return failure("{}: try again, or leave it out with --ignore-seat {}", size.error().message, seat);
    }
    u64 shown = end_behind_gap_;
    if (remains_.survivors.empty() && orders_.trusted && ahead.contains(*orders_.trusted))
      shown = *ahead.at(*orders_.trusted);
    if (shown > 0 && orders_.refuse_damage) {
      return failure(
          "this would recover {} entries, and seat {} has stored {}, but some between are missing or damaged: "
          "copy its store again, or add or trust another. If it has a checkpoint from after them, "
          "--accept-lost-history keeps that one's balances. Only to give them up, add --accept-damage",
          reenactment_.size(), *orders_.trusted, shown);
    }
    if (ahead.size() < cluster_.weak_quorum()) return {};
    for (const auto& one : ahead) KEELHOLD_TRY(one.second);
    const auto [seat, size] = *std::ranges::max_element(ahead, {}, [](const auto& one) { return *one.second; });
    return failure(
        "this would recover {} entries, and the stores of seats {{{}}} have later checkpoints or entries, seat {} with {}: name "
        "no replica's disk and trust one of those seats, or leave them out with --ignore-seat. If a "
        "segment before those checkpoints is lost everywhere, add --accept-lost-history",
        reenactment_.size(), fmt::join(std::views::keys(ahead), ", "), seat, *size);
  }

  void note_ahead(Seat seat, u64 entries) { stores_ahead_[seat] = std::max(stores_ahead_[seat], entries); }

  // The logs may have led into it.
  Expected<> take_segment(ByteView entries) {
    const auto rest = reenactment_.rest_of(entries);
    if (!rest)
      return contradiction(fmt::format("{} does not follow from what goes before", segment_name(sealed())));
    return take_entries(*rest);
  }

  // Whoever is trusted, the journal must begin with what f + 1 seats agree on.
  Expected<> take_entries(ByteView entries) {
    for (const ByteView entry : split_entries(entries)) {
      stragglers_.drop_recorded(entry);
      if (const auto added = reenactment_.add(entry); !added) return contradiction(added.error().message);
      if (reenactment_.size() != proved_.size) continue;
      if (!reenactment_.end_block() || journal().root() != proved_.root)
        return contradiction("it differs from what other seats agree on");
    }
    return hand_on_segments(journal());
  }

  const Cluster& cluster_;
  SurvivingHistory history_;
  const SalvageOrders& orders_;
  const SegmentSink& sink_;
  const Remains& remains_;
  const Trail& trail_;
  JournalPrefix proved_;
  bool used_trust_ = false;
  bool lacks_last_entry_ = false;
  u64 end_behind_gap_ = 0;  // of the trusted seat's tail
  std::map<Seat, u64> stores_ahead_;
  std::vector<Hole> holes_;
  Stragglers stragglers_;
  Reenactment reenactment_;
};

std::optional<LedgerState> given_state(const SalvageOrders& orders, Trail& trail) {
  if (!orders.keep_stores) return std::nullopt;
  const Snapshot pages = trail.state->ledger().snapshot();
  UnreadPages unread(pages);
  return LedgerState::restore(unread, {}).value();
}

// No replica's disk gives a state. The trusted seat's stored checkpoint then stands in for one, since its
// unsealed end may be in no segment.
Expected<Salvaged> salvage_stores(const Cluster& cluster, const SalvageOrders& orders,
                                  const SegmentSink& sink, const Remains& remains, Trail trail,
                                  JournalPrefix proved) {
  auto stored = newest_stored_state(cluster, remains, *orders.trusted, {}, orders.accept_lost_history);
  if (!stored) return in_context(fmt::format("the store of seat {}", *orders.trusted), stored.error());
  const auto is_trusted = [&](const Remains::HeldSegments& held) { return held.disk.seat == orders.trusted; };
  if (!stored->state && std::ranges::none_of(remains.segments, is_trusted)) {
    // Until a segment is full, the tail is the whole journal.
    const auto tail = stored_tail(cluster, stores_of(remains, *orders.trusted), 0);
    if (!tail) return in_context(fmt::format("the store of seat {}", *orders.trusted), tail.error());
    if (tail->joined.end <= cluster.first_entries()) {
      return failure("the store of seat {} has no intact checkpoint or segment of this cluster",
                     *orders.trusted);
    }
  }
  if (orders.accept_lost_history && !stored->state) {
    return failure("--accept-lost-history: the store of seat {} has no intact checkpoint: trust another seat",
                   *orders.trusted);
  }
  if (orders.keep_stores && !orders.accept_lost_history && !stored->has_its_pages) {
    return failure(
        "--keep-stores: the store of seat {} lacks an intact checkpoint, or the segments before it: trust "
        "another seat, or leave the flag out",
        *orders.trusted);
  }
  if (stored->state) KEELHOLD_TRY(check_runnable(stored->state->ledger()));
  trail.state = std::move(stored->state);
  Salvager salvager(cluster, orders, sink, remains, trail, proved, given_state(orders, trail));
  auto salvaged = salvager.run().and_then([&] { return salvager.finish(true); });
  KEELHOLD_TRY(salvaged);
  salvaged->end_of_stores->checkpoints_passed_over = stored->passed_over;
  if (trail.state) salvaged->end_of_stores->checkpoint = trail.state->height();
  return salvaged;
}

}  // namespace

std::set<Seat> blank_logs(const Remains& remains) {
  std::set<Seat> seats = remains.survivors;
  std::erase_if(seats, [&](Seat seat) {
    const auto first = remains.first_heights.find(seat);
    return remains.reach.at(seat) > (first != remains.first_heights.end() ? first->second : Height{});
  });
  for (const auto& [height, held] : remains.locks) {
    if (!held.is_from_witness) seats.erase(held.author.seat);
  }
  return seats;
}

Expected<Salvaged> salvage(const Cluster& cluster, const SalvageOrders& orders, const SegmentSink& sink) {
  KEELHOLD_TRY(check_runnable(orders.restated_version));
  auto remains = read_remains(cluster, orders.disks);
  KEELHOLD_TRY(remains);
  // Taken for damage, such files would be given up with all that they hold.
  if (!remains->other_release.empty()) {
    return failure(
        "seats {{{}}} have files from another release of Keelhold: recover with the release that wrote them. If "
        "an intruder did, remove that disk from the copy, or add --ignore-seat. The first is in {}",
        fmt::join(std::views::keys(remains->other_release), ", "), *remains->other_release.begin()->second.begin());
  }
  if (const std::set<Seat> blank = blank_logs(*remains); blank.size() > orders.most_blank_logs) {
    for (const Seat seat : blank) remains->flaws.insert({seat, LogFlaw::Kind::unseated});
  }
  if (remains->checkpoints.empty() && remains->segments.empty() && !has_stored_checkpoint(*remains)) {
    return failure(
        "these disks hold no checkpoint or segment of this cluster: check which seat each one belongs to");
  }
  LockChoices locks = orders.locks;
  locks.restated = orders.restated.number;
  Trail checked = follow_trail(cluster, *remains, {}, {.restated = locks.restated});
  if (checked.state) KEELHOLD_TRY(check_runnable(checked.state->ledger()));
  Trail believed = checked.dispute ? follow_trail(cluster, *remains, orders.trusted, locks) : Trail{};
  if (believed.state) KEELHOLD_TRY(check_runnable(believed.state->ledger()));
  Trail& trail = checked.dispute ? believed : checked;
  if (orders.refuse_damage) KEELHOLD_TRY(check_damage(cluster, *remains, trail, orders.trusted));
  if (believed.dispute)
    return orders.trusted ? failure("{}", *believed.dispute) : disputed(cluster, *remains, believed, orders);
  if (checked.dispute && orders.trusted && !believed.state && remains->survivors.contains(*orders.trusted)) {
    return failure(
        "seat {} has no intact checkpoint: trust another, or remove the replicas' disks to recover from "
        "stores alone",
        *orders.trusted);
  }
  const JournalPrefix proved = checked.proved;
  if (!trail.state && orders.trusted)
    return salvage_stores(cluster, orders, sink, *remains, std::move(trail), proved);
  if ((remains->checkpoints.empty() && remains->segments.empty()) || (orders.accept_lost_history && !trail.state))
    return disputed_checkpoints(cluster, *remains, orders.accept_lost_history);
  if (orders.keep_stores && !orders.accept_lost_history)
    return failure("--keep-stores is for when no replica's disk has survived");
  Salvager salvager(cluster, orders, sink, *remains, trail, proved, given_state(orders, trail));
  auto salvaged = salvager.run().and_then([&] { return salvager.finish(checked.dispute.has_value()); });
  if (salvaged) salvaged->end_of_stores.reset();
  return salvaged;
}

}  // namespace keelhold
