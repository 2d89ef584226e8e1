#include "bench/impatience.hpp"

namespace keelhold::bench {

DoorId Impatience::dial(const Address& address) {
  Shown& shown = shown_[++last_shown_];
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    const auto& hosts = cluster_.genesis().seats[seat].entry_hosts();
    if (std::ranges::count(hosts, address, &HostAddresses::door) > 0) shown.seat = seat;
  }
  return last_shown_;
}

void Impatience::send(DoorId shown, const ToDoor& message) {
  const auto found = shown_.find(shown);
  if (found == shown_.end()) return;
  if (const auto* probe = std::get_if<Probe>(&message)) return probes_.push_back({shown, probe->query});
  if (const auto* submit = std::get_if<Submit>(&message)) {
    const Digest digest = request_digest(submit->request);
    const Unanswered unanswered{shown, message, operation_count(submit->request), runtime_.now()};
    if (!unanswered_.insert_or_assign(digest, unanswered).second) return;
    by_age_.push_back(digest);
  } else {
    last_asked_ = shown;
  }
  for (std::size_t step = 0; step < lines_.size(); ++step) {
    const Line& line = lines_[(found->second.seat + step) % lines_.size()];
    if (line.open) return sockets_.send(*line.door, message);
  }
}

Impatience::Line* Impatience::line_of(DoorId door) {
  const auto found = std::ranges::find(lines_, std::optional(door), &Line::door);
  return found != lines_.end() ? &*found : nullptr;
}

void Impatience::on_door_down(DoorId door) {
  if (Line* line = line_of(door)) *line = {.dials = line->dials, .dial_at = runtime_.now() + short_timer};
}

void Impatience::on_door_message(DoorId door, FromDoor message) {
  Line* line = line_of(door);
  if (line == nullptr || std::holds_alternative<Refusal>(message)) return;
  if (const auto* greeting = std::get_if<Greeting>(&message)) return on_greeting(*line, *greeting);
  const auto* answer = std::get_if<Answer>(&message);
  if (answer == nullptr) return gateway_->on_door_message(last_asked_, std::move(message));
  const auto asked = unanswered_.extract(answer->result.request);
  // If the gateway has closed that door meanwhile, it will send the request through another.
  if (!asked || !shown_.contains(asked.mapped().shown)) return;
  gateway_->on_door_message(asked.mapped().shown, std::move(message));
}

void Impatience::on_greeting(Line& line, const Greeting& greeting) {
  if (greeting.state == DoorState::closed) {
    sockets_.close(*line.door);
    return on_door_down(*line.door);
  }
  line.open = greeting.state == DoorState::joining ? std::nullopt : std::optional(greeting);
  for (auto& [id, shown] : std::map(shown_)) {
    if (!shown.greeting || !line.open) continue;
    shown.greeting->members = greeting.members;
    gateway_->on_door_message(id, *shown.greeting);
  }
}

void Impatience::greet() {
  const auto can_be_greeted = [&](const auto& entry) {
    return !entry.second.greeting && lines_[entry.second.seat].open;
  };
  for (auto next = std::ranges::find_if(shown_, can_be_greeted); next != shown_.end();
       next = std::ranges::find_if(shown_, can_be_greeted)) {
    Greeting greeting = *lines_[next->second.seat].open;
    greeting.state = DoorState::open;
    next->second.greeting = greeting;
    const DoorId id = next->first;
    gateway_->on_door_up(id, greeting.lease.terms.key);
    gateway_->on_door_message(id, std::move(greeting));
  }
}

Time Impatience::redial() {
  Time wake = never;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    Line& line = lines_[seat];
    const auto& hosts = cluster_.genesis().seats[seat].entry_hosts();
    if (!line.door && line.dial_at <= runtime_.now())
      line.door = sockets_.dial(hosts[line.dials++ % hosts.size()].door);
    if (!line.door) wake = std::min(wake, line.dial_at);
  }
  return wake;
}

Time Impatience::resend() {
  while (!by_age_.empty() && !unanswered_.contains(by_age_.front())) by_age_.pop_front();
  if (by_age_.empty()) return never;
  Unanswered& oldest = unanswered_.at(by_age_.front());
  if (runtime_.now() < oldest.sent + timer_) return oldest.sent + timer_;
  for (const Line& line : lines_) {
    if (!line.open) continue;
    sockets_.send(*line.door, oldest.submit);
    operations_resent_ += oldest.operations;
  }
  oldest.sent = runtime_.now();
  return oldest.sent + timer_;
}

Time Impatience::poll() {
  Time wake = never;
  for (bool has_news = true; has_news;) {
    greet();
    for (const auto& [shown, query] : std::exchange(probes_, {})) {
      gateway_->on_door_message(shown, DoorStanding{query, DoorState::open});
    }
    const DoorId dialled_before = last_shown_;
    wake = gateway_->poll();
    has_news = !probes_.empty() || last_shown_ != dialled_before;
  }
  return std::min({wake, redial(), resend()});
}

}  // namespace keelhold::bench
