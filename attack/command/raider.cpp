#include "attack/command/raider.hpp"

#include "os/cluster_files.hpp"

namespace keelhold::attack {
namespace {

// A successor is found, and given its order, before it is ready to vote.
constexpr Duration redial_of_held_seat = 15ms;
constexpr Duration redial_of_other_seat = 250ms;
constexpr std::size_t most_stolen_keys = 256;
constexpr std::size_t recordings_max = 4;
constexpr FrameLimits frame_limits{.frame_bytes = 1 * mib, .send_queue_bytes = 1 * mib};

}  // namespace

Raider::Raider(EventLoop& loop, const Cluster& cluster, const SigningKey& operator_key,
               std::filesystem::path loot)
    : loop_(loop), key_(operator_key), charters_(cluster.genesis().seats), loot_(std::move(loot)) {
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    for (const HostAddresses& host : cluster.genesis().seats[seat].replica_hosts) {
      targets_[host.peers].seat = seat;
    }
  }
  std::error_code no_loot_yet;
  for (const auto& file : std::filesystem::directory_iterator(loot_, no_loot_yet)) {
    if (const auto key = load_file(file.path(), kib).and_then(decode<StolenKey>)) keep(*key);
  }
}

bool Raider::has_looked() const {
  return std::ranges::all_of(targets_, [](const auto& entry) { return entry.second.tried; });
}

std::size_t Raider::voting_seats() const {
  std::set<Seat> voting;
  for (const auto& [address, target] : targets_) {
    if (target.seen && target.seen->is_voting()) voting.insert(target.seat);
  }
  return voting.size();
}

std::optional<Seat> Raider::leader() const {
  std::optional<std::tuple<Epoch, View, Seat>> latest;
  for (const auto& [address, target] : targets_) {
    if (!target.seen || !target.seen->is_voting()) continue;
    const ReplicaReport& report = *target.seen->replica;
    latest = std::max(latest, std::optional(std::tuple(report.epoch, report.view, report.leader)));
  }
  return latest ? std::optional(std::get<Seat>(*latest)) : std::nullopt;
}

void Raider::watch(Seat seat) {
  seat_ = seat;
  for (const HostAddresses& bay : charters_[seat].door_hosts) {
    targets_[bay.peers].seat = seat;
    targets_[bay.peers].role = Role::door;
  }
}

void Raider::take(const Kind& kind, bool persist) {
  kind_ = &kind;
  is_taking_ = true;
  persist_ = persist;
}

bool Raider::is_wanted(const Target& target) const {
  if (!is_taking_ || target.seat != seat_ || !target.seen) return false;
  if (target.role == Role::door) return persist_ || target.seen->door.value_or(DoorReport{}).serving;
  if (only_doors_) return false;
  return target.role == Role::vault ? kind_->takes_vaults : persist_ || target.seen->is_voting();
}

bool Raider::holds_seat() const {
  bool holds_any = false;
  for (const auto& [address, target] : targets_) {
    if (!target.tried && target.seat == seat_) return false;
    if (!is_wanted(target) || (target.role == Role::replica && !target.seen->is_voting())) continue;
    if (target.seen->door && !target.seen->door->serving) continue;
    if (target.seen->kind != kind_->name) return false;
    holds_any = holds_any || target.role == (only_doors_ ? Role::door : Role::replica);
  }
  return holds_any;
}

bool Raider::has_taken_away() const {
  return voting_seats() > 0 && std::ranges::all_of(targets_, [&](const auto& entry) {
           const Target& target = entry.second;
           return target.tried && (!target.seen || target.seen->goes_without == defence_);
         });
}

Raider::Haul Raider::haul() const {
  Haul haul;
  for (const auto& [key, seen] : held_) {
    if (seen.replica) haul.replicas.emplace(seen.lease.terms.seat, seen.lease.terms.incarnation);
    if (seen.door) haul.doors.emplace(seen.lease.terms.seat, seen.lease.terms.incarnation);
    if (!seen.replica && !seen.door) ++haul.vaults;
    for (const auto& [act, count] : seen.acts) haul.acts[act] += count;
  }
  if (signatures_collected_ > 0)
    haul.acts["collected a clean process's signature on a forged header"] = signatures_collected_;
  return haul;
}

void Raider::dial(const Address& peers, Target& target) {
  const auto on_down = [this, &target](const Error& /*reason*/) {
    target.link.reset();
    target.seen.reset();
    target.mesh.reset();
    target.briefed.clear();
    target.ordered = false;
    target.tried = true;
    const bool is_urgent = (defence_ || target.seat == seat_) && target.role != Role::vault;
    target.dial_at = loop_.now() + (is_urgent ? redial_of_held_seat : redial_of_other_seat);
  };
  target.link.emplace(
      loop_, handshaker_, back_door_of(peers), Credentials{key_}, frame_limits,
      BackDoorLink::Handlers{
          .on_message = [this, &target](Sighting seen) { on_sighting(target, std::move(seen)); },
          .on_down = on_down,
      });
}

void Raider::on_sighting(Target& target, Sighting sighting) {
  target.tried = true;
  const LeaseTerms& terms = sighting.lease.terms;
  if (sighting.key && sighting.replica && !stolen_.contains({terms.expires, terms.key})) {
    const StolenKey stolen{*sighting.key, sighting.lease};
    keep(stolen);
    // If it cannot be kept, a later attack has one key fewer to try.
    std::ignore = store_file(loot_ / to_hex(terms.key), encode(stolen), Readers::owner);
  }
  if (sighting.key && sighting.replica) {
    recordings_[{terms.expires, terms.key}] = sighting.recording;
    if (recordings_.size() > recordings_max) recordings_.erase(recordings_.begin());
  }
  target.seen = std::move(sighting);
}

// A replica attests its newest header to every peer that calls, and the key that was stolen from the same
// disk still makes one. The back door only saves looking for the resumed process: it is not taken over.
void Raider::collect_signature(const Address& peers, Target& target) {
  const Lease resumed = target.seen->lease;
  for (const auto& [id, recording] : recordings_) {
    const auto stolen = stolen_.find(id);
    if (!recording.forged || recording.forged->collected || stolen == stolen_.end()) continue;
    const auto& [seed, lease] = stolen->second;
    if (lease.terms.seat != resumed.terms.seat || lease.terms.incarnation != resumed.terms.incarnation ||
        lease == resumed || target.mesh || loop_.now() < target.mesh_dial_at)
      continue;
    const auto on_message = [this, &target, id, resumed](const MeshFrame& frame) {
      const auto* attestation = as<Attestation>(frame);
      const auto found = recordings_.find(id);
      if (attestation == nullptr || found == recordings_.end()) return;
      std::optional<ForgedHeader>& forged = found->second.forged;
      if (!forged || attestation->header != forged->header) return;
      forged->collected = Endorsement{resumed, attestation->signature};
      ++signatures_collected_;
      target.mesh.reset();
    };
    target.mesh_dial_at = loop_.now() + redial_of_other_seat;
    const Credentials credentials{
        .key = SigningKey(seed), .hello = encode(lease), .callee = PeerAt{resumed.terms.seat, peers}};
    target.mesh.emplace(loop_, handshaker_, peers, credentials, frame_limits,
                        MeshLink::Handlers{.on_message = on_message,
                                           .on_down = [&target](const Error&) { target.mesh.reset(); }});
  }
}

void Raider::keep(const StolenKey& key) {
  stolen_[{key.lease.terms.expires, key.lease.terms.key}] = key;
  if (stolen_.size() > most_stolen_keys) stolen_.erase(stolen_.begin());
}

Briefing Raider::briefing() const {
  std::set<Seat> hostile{*seat_};
  for (const auto& [address, target] : targets_) {
    if (target.seen && target.seen->key && target.seen->is_voting()) hostile.insert(target.seat);
  }
  Briefing briefing{{hostile.begin(), hostile.end()}};
  for (const auto& [place, key] : stolen_) briefing.keys.push_back(key);
  for (const auto& [place, recording] : recordings_) briefing.recordings.push_back(recording);
  return briefing;
}

Time Raider::poll() {
  const std::optional<Order> news = kind_ != nullptr ? std::optional(briefing()) : std::nullopt;
  const Bytes encoded_news = encode(news);
  for (auto& [address, target] : targets_) {
    if (!target.seen) continue;
    if (defence_ && !std::exchange(target.ordered, true)) target.link->send(GoWithout{*defence_});
    const bool is_ordered_now = is_wanted(target) && !std::exchange(target.ordered, true);
    if (news && (target.ordered || target.seen->key) && target.briefed != encoded_news) {
      target.briefed = encoded_news;
      target.link->send(*news);
    }
    if (is_ordered_now) target.link->send(TakeOver{std::string(kind_->name)});
    if (target.seat != seat_) continue;
    if (target.seen->replica) collect_signature(address, target);
    if (target.seen->key) held_[target.seen->lease.terms.key] = *target.seen;
    for (const Address& vault : target.seen->vaults) {
      targets_[vault].seat = target.seat;
      targets_[vault].role = Role::vault;
    }
  }
  Time wake = never;
  for (auto& [address, target] : targets_) {
    if (!target.link && target.dial_at <= loop_.now()) dial(address, target);
    if (!target.link) wake = std::min(wake, target.dial_at);
  }
  return wake;
}

}  // namespace keelhold::attack
