#include "national/load.hpp"

#include "protocol/tags.hpp"

namespace keelhold::sim::national {

Load::Load(World& world, SeatSet hostile, bool feeds_hostile)
    : world_(world),
      stage_(world.stage),
      hostile_(hostile),
      feeds_hostile_(feeds_hostile),
      outsider_(stage_.scheduler) {}

void Load::start(Time timed_from, Time until) {
  timed_from_ = timed_from;
  until_ = until;
  for (const auto& seat : world_.seats) {
    Door& door = doors_.emplace_back();
    door.caller = std::make_unique<Caller>(
        stage_, outsider_, site_of(seat->seat(), 90), TestCluster::gateway_key(1).public_key(),
        [this, &door](const Address& from, const FromDoor& message) { on_reply(door, from, message); });
  }
  send_next();
}

void Load::follow_doors() {
  for (const auto& seat : world_.seats) {
    Process* newest = nullptr;
    for (const SeatMachines::Room& room : seat->doors()) {
      Process* process = room.process();
      if (process == nullptr || !process->door()->report().serving) continue;
      if (newest == nullptr || process->lease().terms.number > newest->lease().terms.number) newest = process;
    }
    Door& door = doors_[seat->seat()];
    if (newest == nullptr || door.address == newest->lease().terms.addresses.door) continue;
    door.probed_host = newest->node().site();
    door.caller->send(newest->lease().terms.addresses.door, Probe{});
  }
}

std::vector<Duration> Load::latencies() const {
  std::vector<Duration> all = latencies_;
  for (const auto& [digest, one] : awaited_) all.push_back(stage_.now() - one.sent);
  return all;
}

void Load::send_next() {
  const Time now = stage_.now();
  if (now >= until_) return;
  const Duration slot = 2ms * static_cast<int>(stage_.cluster().weak_quorum());
  stage_.scheduler.after(slot * 10 / 23 / static_cast<int>(doors_.size()), [this] { send_next(); });
  const auto seat = static_cast<Seat>(sent_++ % doors_.size());
  Door& door = doors_[seat];
  if (!door.address || (hostile_[seat] && !feeds_hostile_)) return;
  GatewayRequest tagged = stage_.keys.read_request(1, {ReadBalance{1}});
  const Digest command = digest_of(tagged.command);
  for (const TagKey& key : door.tag_keys) tagged.tags.push_back(tag_of(key, command));
  const Request request = std::move(tagged);
  door.caller->send(*door.address, Submit{request});
  if (hostile_[seat] || now < timed_from_) return;
  awaited_.emplace(request_digest(request), Awaited{request, now});
  if (sent_ % 11 == 0) on_sample({now, door.host});
}

void Load::on_reply(Door& door, const Address& from, const FromDoor& message) {
  if (const auto* standing = std::get_if<DoorStanding>(&message);
      standing != nullptr && standing->state == DoorState::open) {
    door.address = from;
    door.host = door.probed_host;
  } else if (const auto* greeting = std::get_if<Greeting>(&message)) {
    door.tag_keys.clear();
    for (const PublicKey& member : greeting->members)
      door.tag_keys.push_back(
          derive_tag_key(stage_.cluster(), TestCluster::gateway_key(1), member).value_or(TagKey{}));
  } else if (const auto* answer = std::get_if<Answer>(&message)) {
    if (const auto one = awaited_.extract(answer->result.request))
      latencies_.push_back(stage_.now() - one.mapped().sent);
  } else if (const auto* refusal = std::get_if<Refusal>(&message)) {
    const auto found = awaited_.find(refusal->request);
    if (found == awaited_.end()) return;
    ++refused_;
    stage_.scheduler.after(10ms, [&door, request = found->second.request] {
      door.caller->send(*door.address, Submit{request});
    });
  }
}

}  // namespace keelhold::sim::national
