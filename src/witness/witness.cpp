#include "witness/witness.hpp"

#include <numeric>

#include "base/record.hpp"

namespace keelhold {
namespace {

// A write that failed is reported for this long, so that the warden chooses other witnesses meanwhile.
constexpr Duration failure_remembered = 30s;

// A list's first record. The others are the deltas as they came.
struct Whole {
  Digest cluster{};
  Seat seat = 0;
  CopyOwner owner;
  Bytes piece;
};

// Nothing if there is no list, or it is another seat's.
Expected<std::optional<Whole>> whole_in(const std::vector<Bytes>& records, const Cluster& cluster,
                                        Seat seat) {
  if (records.empty()) return std::nullopt;
  auto whole = decode_stored<Whole>("a witness's copy", records.front());
  KEELHOLD_TRY(whole);
  if (whole->cluster != cluster.id() || whole->seat != seat) return std::nullopt;
  return std::move(*whole);
}

std::vector<CopyOwner> latest_of(std::vector<CopyOwner> owners) {
  std::ranges::sort(owners, std::greater{}, [](const CopyOwner& one) { return one.voter.incarnation; });
  owners.resize(std::min(owners.size(), WitnessReport::max_owners));
  return owners;
}

bool has_room(const std::vector<Bytes>& pieces, const Bytes& delta) {
  const std::size_t bytes =
      std::accumulate(pieces.begin(), pieces.end(), delta.size(),
                      [](std::size_t sum, const Bytes& one) { return sum + one.size(); });
  return pieces.size() < WitnessLimits::copy_pieces && bytes <= WitnessLimits::copy_bytes;
}

}  // namespace

bool is_replica_of(Verifier& verifier, Seat seat, const PublicKey& key, const WitnessHello& hello) {
  const LeaseTerms& terms = hello.lease.terms;
  return terms.key == key && terms.seat == seat && terms.role == Role::replica &&
         verifier.is_genuine(hello.lease);
}

Expected<> format_founding_copy(const Cluster& cluster, Seat seat, Files& files, Incarnation incarnation) {
  const CopyOwner owner{{incarnation}, cluster.genesis().seats.at(seat).replica_hosts.at(0).peers};
  return CopyFiles(files, 0).begin_list(encode(Whole{cluster.id(), seat, owner}));
}

Expected<std::vector<FoundCopy>> find_copies(const Cluster& cluster, Seat seat, Files& files) {
  const auto slots = CopyFiles::slots(files);
  KEELHOLD_TRY(slots);
  std::vector<FoundCopy> found;
  for (const std::size_t slot : *slots) {
    auto copy = CopyFiles::read(files, slot);
    if (is_unreadable(copy) && !is_from_other_release(copy)) return tl::unexpected(copy.error());
    if (!copy) continue;
    std::vector<Bytes> pieces = copy->take_records();
    auto whole = whole_in(pieces, cluster, seat).value_or(std::nullopt);
    if (!whole) continue;
    pieces.front() = std::move(whole->piece);
    found.push_back({std::move(whole->owner), std::move(pieces)});
  }
  return found;
}

Expected<std::vector<CopyOwner>> find_copy_owners(const Cluster& cluster, Seat seat, Files& files) {
  auto copies = find_copies(cluster, seat, files);
  KEELHOLD_TRY(copies);
  std::vector<CopyOwner> owners;
  for (FoundCopy& copy : *copies) owners.push_back(std::move(copy.owner));
  return latest_of(std::move(owners));
}

Expected<std::unique_ptr<Witness>> Witness::open(const Cluster& cluster, Seat seat, Runtime& runtime,
                                                 Files& files, WitnessCallers& callers) {
  std::unique_ptr<Witness> witness(new Witness(cluster, seat, runtime, files, callers));
  const auto numbers = CopyFiles::slots(files);
  KEELHOLD_TRY(numbers);
  for (const std::size_t number : *numbers) {
    auto copy = CopyFiles::read(files, number);
    KEELHOLD_TRY(copy);
    std::vector<Bytes> records = copy->take_records();
    auto found = whole_in(records, cluster, seat);
    KEELHOLD_TRY(found);
    KEELHOLD_TRY(copy->make_durable());
    Slot& slot = witness->slots_[number];
    slot.files = std::make_shared<CopyFiles>(std::move(*copy));
    std::optional<Whole>& whole = *found;
    if (!whole) {
      runtime.warn("copy {} is damaged, incomplete or another seat's, and counts as none", number);
      continue;
    }
    if (whole->owner.lease) witness->verifier_.learn(whole->owner.lease->terms.wardens);
    records.front() = std::move(whole->piece);
    slot.owner = std::move(whole->owner);
    slot.pieces = std::move(records);
  }
  KEELHOLD_TRY(files.sync_names());
  return witness;
}

void Witness::on_caller_up(CallerId caller, const PublicKey& key, const WitnessHello& hello) {
  const LeaseTerms& terms = hello.lease.terms;
  if (!is_replica_of(verifier_, seat_, key, hello) || !verifier_.is_live(hello.lease, runtime_.now()))
    return callers_.close(caller);
  CopyOwner owner{{terms.incarnation, hello.first_key}, terms.addresses.peers, hello.lease};
  Slot* slot = slot_for(owner);
  if (slot == nullptr) return callers_.close(caller);
  hang_up(*slot);
  if (!slot->owner || slot->owner->voter != owner.voter) {
    slot->pieces.clear();
    slot->is_marked = false;
  }
  slot->owner = std::move(owner);
  slot->session = Session{caller};
}

Witness::Slot* Witness::slot_for(const CopyOwner& owner) {
  const auto find = [&](const auto& applies) -> Slot* {
    const auto found =
        std::ranges::find_if(slots_, [&](const auto& one) { return applies(one.second.owner); });
    return found != slots_.end() ? &found->second : nullptr;
  };
  const auto if_earlier = [&](Slot& slot) {
    return slot.owner && slot.owner->voter.incarnation < owner.voter.incarnation ? &slot : nullptr;
  };
  // By its voter first, since operators may have given the bay another address.
  if (Slot* own = find([&](const auto& held) { return held && held->voter == owner.voter; })) return own;
  if (Slot* of_bay = find([&](const auto& held) { return held && held->bay == owner.bay; }))
    return if_earlier(*of_bay);
  if (Slot* unused = find([](const auto& held) { return !held; })) return unused;
  for (std::size_t number = 0; number < WitnessLimits::replica_bays; ++number) {
    if (slots_.contains(number)) continue;
    slots_[number].files = std::make_shared<CopyFiles>(files_, number);
    return &slots_[number];
  }
  // There are more addresses than a seat has bays, so some are no longer in use.
  const auto incarnation_of = [](const auto& one) { return one.second.owner->voter.incarnation; };
  return if_earlier(std::ranges::min_element(slots_, {}, incarnation_of)->second);
}

Witness::Slot* Witness::slot_of(CallerId caller) {
  for (auto& [number, slot] : slots_) {
    if (slot.session && slot.session->caller == caller) return &slot;
  }
  return nullptr;
}

void Witness::hang_up(Slot& slot) {
  if (const auto session = std::exchange(slot.session, std::nullopt)) callers_.close(session->caller);
}

void Witness::on_caller_down(CallerId caller) {
  if (Slot* slot = slot_of(caller)) slot->session.reset();
}

void Witness::on_store(CallerId caller, StorePiece message) {
  Slot* slot = slot_of(caller);
  if (slot == nullptr || !slot->session || !slot->owner) return;
  if (!slot->session->is_shown || slot->is_writing || message.piece.size() > WitnessLimits::copy_bytes)
    return hang_up(*slot);
  // The replica dials again, and begins with a whole.
  if (message.base && (message.base != slot->session->stored || !has_room(slot->pieces, message.piece)))
    return hang_up(*slot);
  slot->is_writing = true;
  const bool is_delta = message.base.has_value();
  Bytes record = is_delta ? message.piece : encode(Whole{cluster_.id(), seat_, *slot->owner, message.piece});
  runtime_.run(
      Queue::log,
      [files = slot->files, is_delta, record = std::move(record)] {
        return is_delta ? files->append(record) : files->begin_list(record);
      },
      [this, slot, caller, voter = slot->owner->voter,
       message = std::move(message)](const Expected<>& outcome) mutable {
        on_written(*slot, caller, voter, std::move(message), outcome);
      });
}

void Witness::on_written(Slot& slot, CallerId caller, const VoterId& voter, StorePiece message,
                         const Expected<>& outcome) {
  slot.is_writing = false;
  const bool is_connected = slot.session && slot.session->caller == caller;
  if (!outcome) {
    if (runtime_.now() >= failure_forgotten_)
      runtime_.warn("cannot keep a copy: {}", outcome.error().message);
    last_failure_ = outcome.error().message;
    failure_forgotten_ = runtime_.now() + failure_remembered;
    if (is_connected) hang_up(slot);
    return;
  }
  if (!slot.owner || slot.owner->voter != voter) return;
  if (!message.base) slot.pieces.clear();
  slot.pieces.push_back(std::move(message.piece));
  slot.is_marked = slot.is_marked || message.is_sure.value;
  if (!is_connected) return;
  slot.session->stored = message.serial;
  callers_.send(caller, PieceStored{message.serial});
}

Time Witness::poll() {
  const Time now = runtime_.now();
  Time wake = never;
  for (auto& [number, slot] : slots_) {
    if (!slot.session || !slot.owner || !slot.owner->lease) continue;
    if (verifier_.has_ended(*slot.owner->lease, now)) {
      hang_up(slot);
      continue;
    }
    wake = std::min(wake, slot.owner->lease->terms.expires);
    if (slot.session->is_shown || slot.is_writing) continue;
    slot.session->is_shown = true;
    callers_.send(slot.session->caller, ShownCopy{slot.pieces, {slot.is_marked}});
  }
  return wake;
}

void Witness::check_files() {
  for (auto& [number, slot] : slots_) {
    if (!slot.session || !slot.session->stored || slot.is_writing) continue;
    if (const Expected<> there = slot.files->check_still_there(); !there) {
      runtime_.warn("copy {} must be written again: {}", number, there.error().message);
      hang_up(slot);
    }
  }
}

WitnessReport Witness::report() const {
  std::vector<CopyOwner> owners;
  for (const auto& [number, slot] : slots_) {
    if (slot.owner) owners.push_back(*slot.owner);
  }
  return {runtime_.now() < failure_forgotten_ ? last_failure_ : "", latest_of(std::move(owners))};
}

}  // namespace keelhold
