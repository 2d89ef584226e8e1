#include "sim/hostile_doors.hpp"

namespace keelhold::sim {

HostileDoors::HostileDoors(Stage& stage, std::set<Seat> seats, const Tactics& tactics)
    : stage_(stage),
      random_(stage.random()),
      seats_(std::move(seats)),
      tactics_(tactics),
      runtime_(stage.scheduler),
      accomplice_(stage, runtime_, tool_site + 1, TestCluster::operator_key(0).public_key(),
                  [](const Address& /*door*/, const FromDoor& /*overheard already*/) {}),
      next_on_peer_send_(stage.network.on_peer_send),
      next_on_caller_send_(stage.network.on_caller_send) {
  FakeNetwork& network = stage.network;
  network.on_peer_send = [this](const FakeNode& from, const PeerMessage& message) {
    overhear(from, message);
    next_on_peer_send_(from, message);
  };
  network.on_caller_send = [this](const FakeNode& caller, const FakeNode& door, const ToDoor& message) {
    if (const auto* submit = std::get_if<Submit>(&message)) note(submit->request);
    if (next_on_caller_send_) next_on_caller_send_(caller, door, message);
  };
  network.tamper = [this](const FakeNode& door, const FakeNode& caller, FromDoor& message) {
    return tamper(door, caller, message);
  };
}

HostileDoors::~HostileDoors() {
  stage_.network.on_peer_send = next_on_peer_send_;
  stage_.network.on_caller_send = next_on_caller_send_;
  stage_.network.tamper = nullptr;
}

HostileDoors::Tactics HostileDoors::draw_tactics(Random& random) {
  const auto often = [&] { return random.one_of<u64>({0, 50, 50, 100}); };
  return {.withhold = random.one_of<u64>({0, 0, 0, 20, 100}),
          .old_answer = often(),
          .old_read = often(),
          .old_header = often(),
          .relay = often()};
}

void HostileDoors::execute(const Request& request) {
  const Seat seat = *std::next(seats_.begin(), static_cast<std::ptrdiff_t>(random_.below(seats_.size())));
  for (const HostAddresses& host : stage_.cluster().genesis().seats[seat].entry_hosts())
    accomplice_.send(host.door, Submit{request});
  stage_.count("orders sent in by doors");
}

void HostileDoors::overhear(const FakeNode& from, const PeerMessage& message) {
  if (const auto* attestation = as<Attestation>(message))
    newest_attestation_[from.lease().terms.seat] = {attestation->header,
                                                    {from.lease(), attestation->signature}};
}

// Any door could work out an answer from the blocks, and could pass a warden's probe on to another.
void HostileDoors::overhear(const FromDoor& message) {
  if (const auto* answer = std::get_if<Answer>(&message)) {
    if (const auto order = orders_.find(answer->result.request); order != orders_.end())
      answers_[order->second].push_back(*answer);
  }
  const auto* standing = std::get_if<DoorStanding>(&message);
  if (standing == nullptr) return;
  if (standing->synced) newest_synced_[standing->synced->endorsement.seat()] = *standing->synced;
  if (standing->attested &&
      (headers_.empty() || headers_.back().header.height < standing->attested->header.height))
    headers_.push_back(*standing->attested);
}

void HostileDoors::note(const Request& request) {
  if (const auto* from_operators = std::get_if<NumberedRequest>(&request))
    orders_[request_digest(request)] = from_operators->command.digest();
  if (const auto* stop = std::get_if<StopRequest>(&request))
    orders_[request_digest(request)] = digest_of(stop->command);
  if (const auto* clerks = std::get_if<ClerkRequest>(&request)) {
    const bool is_new = orders_.emplace(request_digest(request), sha256({clerks->command.action})).second;
    if (is_new) kept_.push_back(*clerks);
  }
}

void HostileDoors::execute_kept_closings() {
  for (const ClerkRequest& request : std::exchange(kept_, {})) {
    const auto action = decode<ClerkAction>(request.command.action);
    if (action && std::holds_alternative<CloseWindow>(*action)) execute(request);
  }
}

bool HostileDoors::tamper(const FakeNode& door, const FakeNode& caller, FromDoor& message) {
  overhear(message);
  const bool is_warden =
      caller.site() < first_outside_site && caller.site() == warden_site(seat_of(caller.site()));
  const bool is_victim = caller.site() == tool_site || (is_warden && deceives_wardens_);
  if (!is_victim || !seats_.contains(door.lease().terms.seat) || std::holds_alternative<Greeting>(message))
    return true;
  if (auto* answer = std::get_if<Answer>(&message)) replace(*answer);
  if (auto* standing = std::get_if<DoorStanding>(&message)) replace(*standing);
  return !random_.percent(tactics_.withhold);
}

void HostileDoors::replace(Answer& answer) {
  const Digest awaited = answer.result.request;
  const auto order = orders_.find(awaited);
  if (order == orders_.end()) return;
  const bool is_read = order->second == ledger_read({}).command.digest();
  if (!random_.percent(is_read ? tactics_.old_read : tactics_.old_answer)) return;
  // The last is this very answer.
  const std::vector<Answer>& seen = answers_.at(order->second);
  if (seen.size() < 2) return;
  answer = seen[random_.percent(50) ? 0 : random_.below(seen.size() - 1)];
  if (random_.percent(30)) answer.result.request = awaited;
  stage_.count("old answers replayed");
}

void HostileDoors::replace(DoorStanding& standing) {
  if (!headers_.empty() && random_.percent(tactics_.old_header)) {
    standing.attested = random_.pick(headers_);
    stage_.count("old headers shown");
  }
  if (!random_.percent(tactics_.relay)) return;
  const auto& heard = random_.percent(80) ? newest_attestation_ : newest_synced_;
  const auto found = heard.find(static_cast<Seat>(random_.below(stage_.cluster().seats())));
  if (found == heard.end()) return;
  standing.synced = found->second;
  stage_.count("signatures relayed as on disk");
}

}  // namespace keelhold::sim
