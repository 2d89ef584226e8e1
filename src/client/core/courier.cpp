#include "client/core/courier.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

// A door that keeps refusing first yields to the second, then to another seat.
constexpr u32 setbacks_to_step_aside = 2;
constexpr u32 setbacks_per_rotation = 8;
// A quiet gateway's patience may date from one slow answer long ago. Asking is safe however far away the
// doors are, since blame takes three round trips to the witness.
constexpr Duration longest_wait_before_asking = 400ms;
// A hedge asks what an inquiry would, so that begins only when the hedge has had its time.
constexpr int patiences_for_hedge = 4;

}  // namespace

Courier::Courier(Trust& trust, Runtime& runtime, DoorLinks& links, const SigningKey& own_key,
                 std::function<Request()> make_sample)
    : trust_(trust),
      runtime_(runtime),
      links_(links),
      own_key_(own_key),
      make_sample_(std::move(make_sample)),
      doors_(trust, runtime, links, own_key.public_key()),
      race_(runtime, doors_, patience_),
      hedge_(runtime, doors_,
             [this](DoorId door) { return make_sample_ ? std::optional(send_sample(door)) : std::nullopt; }),
      window_(runtime),
      queries_(runtime, links, doors_) {}

void Courier::submit(Request request, OnAnswer done) {
  const Digest digest = request_digest(request);
  const std::size_t operations = operation_count(request);
  waiting_.push_back({Submit{std::move(request)}, digest, operations, std::move(done)});
  const bool is_new = errands_.emplace(digest, std::prev(waiting_.end())).second;
  KEELHOLD_ASSERT(is_new);
  ++counts_.requests;
  send_waiting();
}

void Courier::ask(Query query) {
  std::visit(Overloaded{[](Probe& /*anybody may ask*/) {},
                        [this](auto& question) {
                          question.signature = trust_.cluster().sign(own_key_, query_digest(question));
                        }},
             query.question);
  queries_.ask(std::move(query));
}

void Courier::fetch_header(std::function<void(const AttestedHeader&)> done) {
  auto examine = [this, done = std::move(done)](const FromDoor& reply) {
    const auto* standing = std::get_if<DoorStanding>(&reply);
    if (standing == nullptr) return Query::Finding::lie;
    const auto verified = standing->attested ? trust_.verify(*standing->attested, runtime_.now()) : nullptr;
    if (!verified) return Query::Finding::not_here;
    // A replaced warden's heir is named by its own leases, and perhaps by none of the endorsers'.
    const std::size_t leases = std::min<std::size_t>(standing->replicas.size(), 2 * trust_.cluster().seats());
    for (const Lease& lease : std::span(standing->replicas).first(leases)) {
      if (term_of(lease.terms.incarnation) > 0) trust_.believes(lease, runtime_.now());
    }
    done(*verified);
    return Query::Finding::answered;
  };
  ask({Probe{}, std::move(examine), [] { return true; }});
}

bool Courier::is_backed_up() const {
  if (in_flight_.size() < 2) return false;
  const Errand& oldest = in_flight_.front();
  return runtime_.now() - oldest.last_sent >
         patience_.backlog_bound() + Patience::allowance(oldest.operations);
}

std::string_view Courier::trouble() const {
  if (!doors_.first()) return "no open door was found";
  if (last_refusal_ == RefusalReason::not_admitted) return "doors say that the key is not admitted";
  if (last_refusal_ == RefusalReason::busy) return "doors say that they are busy";
  return "the cluster did not answer in time";
}

void Courier::on_door_message(DoorId door, FromDoor message) {
  if (!std::holds_alternative<Greeting>(message) && !doors_.is_greeted(door)) return;
  std::visit(Overloaded{
                 [&](const Greeting& greeting) { doors_.on_greeting(door, greeting); },
                 [&](Answer& answer) { on_answer(door, std::move(answer)); },
                 [&](const Refusal& refusal) { on_refusal(door, refusal); },
                 [&](const DoorStanding& standing) {
                   queries_.on_reply(door, standing.query, message);
                   on_standing(door, standing);
                 },
                 [&](const Entries& entries) { queries_.on_reply(door, entries.query, message); },
                 [&](const JournalRun& run) { queries_.on_reply(door, run.query, message); },
             },
             message);
  take_back_lost();
}

void Courier::on_answer(DoorId door, Answer answer) {
  const auto found = errands_.find(answer.result.request);
  const bool is_sample = race_.is_sample(door, answer.result.request);
  const bool is_awaited = found != errands_.end();
  if (!is_awaited && !is_sample && !hedge_.awaits(door, answer.result.request)) return;
  const Time now = runtime_.now();
  VerifiedHeader verified = trust_.verify(answer, now);
  if (!verified || (is_awaited && answer.result.operations.size() != found->second->operations)) {
    const Time asked = is_awaited  ? found->second->first_sent.value_or(now)
                       : is_sample ? race_.started()
                                   : hedge_.first_sent();
    return reject(door, answer, asked);
  }
  answer.attested = std::move(verified);
  doors_.on_answer(door);
  if (is_sample) return race_.on_sample_answered();
  hedge_.on_answered(door, answer.result.request);
  if (is_awaited) finish(found->second, door, answer);
}

void Courier::reject(DoorId door, const Answer& answer, Time asked) {
  if (!trust_.has_expired(answer, asked, runtime_.now())) {
    ++counts_.false_answers;
    return doors_.dismiss(door);
  }
  // Mostly it is the door's own lease. And a hostile door gains nothing: it could have hung up itself.
  ++counts_.expired_answers;
  doors_.on_down(door);
}

void Courier::finish(Errands::iterator errand, DoorId door, const Answer& answer) {
  const Time now = runtime_.now();
  const Errand finished = std::move(*errand);
  errands_.erase(finished.digest);
  (finished.door ? in_flight_ : waiting_).erase(errand);
  if (finished.door) doors_.count_awaited(*finished.door, -1);
  window_.on_answer();
  last_refusal_.reset();
  race_.on_answered(finished.digest);

  const bool was_watched = inquiry_ && inquiry_->request == finished.digest;
  if (was_watched && inquiry_->watch.is_prompt_for_scout()) {
    finished.door == door ? doors_.on_free_ride(door) : blame(*finished.door);
  } else if (finished.door == door && !hedge_.may_have_rescued(finished.digest)) {
    if (!was_watched) doors_.credit(door);
    if (now - finished.last_sent < patience()) hedge_.on_answer_in_time();
    patience_.observe(now - finished.last_sent);
  } else if (finished.first_sent && !hedge_.is_for(finished.digest)) {
    patience_.observe(now - *finished.first_sent);
  }
  if (was_watched) inquiry_.reset();
  finished.done(answer);
}

void Courier::on_refusal(DoorId door, const Refusal& refusal) {
  if (race_.is_sample(door, refusal.request)) race_.cancel();
  const auto found = errands_.find(refusal.request);
  if (found == errands_.end() || found->second->door != door) return;
  ++counts_.refusals;
  last_refusal_ = refusal.reason;
  if (refusal.reason == RefusalReason::not_open) return doors_.on_not_open(door);
  const bool is_new_setback = window_.on_refusal(in_flight_.size(), patience());
  take_back(found->second);
  if (!is_new_setback) return;
  if (window_.setbacks() >= setbacks_to_step_aside) doors_.step_aside(door);
  if (window_.setbacks() % setbacks_per_rotation == 0) doors_.rotate(door);
}

void Courier::on_standing(DoorId door, const DoorStanding& standing) {
  doors_.on_standing(door, standing);
  if (!inquiry_ || inquiry_->probe == 0 || standing.query != inquiry_->probe || door != inquiry_->probed)
    return;
  inquiry_->probe = 0;
  if (!standing.attested || !trust_.verify(*standing.attested, runtime_.now())) return;
  const auto finding = inquiry_->watch.on_standing(standing.attested->header.height, standing.wait);
  if (finding == DoorWatch::Finding::witness_is_as_slow) inquiry_->passed_over = door;
  if (finding != DoorWatch::Finding::door_is_to_blame) return;
  if (inquiry_->passed_over && inquiry_->passed_over != door) doors_.step_aside(*inquiry_->passed_over);
  blame(*in_flight_.front().door);
}

std::optional<DoorId> Courier::witness() const {
  const DoorId late = *in_flight_.front().door;
  for (const DoorId door : doors_.warm_beside(late)) {
    if (door != inquiry_->passed_over) return door;
  }
  return doors_.other_than(late);
}

void Courier::blame(DoorId door) {
  ++counts_.doors_blamed;
  doors_.shun(door);
  // It stays on as the second door only if it is alive.
  doors_.probe(door, 0);
  for (Errand& errand : in_flight_) {
    if (errand.door == door) ++errand.times_late;
  }
  take_back_all(door);
  queries_.on_lost(door);
}

void Courier::take_back(Errands::iterator errand) {
  if (inquiry_ && inquiry_->request == errand->digest) inquiry_.reset();
  if (hedge_.is_for(errand->digest)) hedge_.cancel();
  doors_.count_awaited(*std::exchange(errand->door, std::nullopt), -1);
  // The oldest go out again first: the floor waits for them.
  const auto younger = std::ranges::find_if(waiting_, [&](const Errand& other) {
    return !other.first_sent || other.first_sent > errand->first_sent;
  });
  waiting_.splice(younger, in_flight_, errand);
}

void Courier::take_back_all(DoorId door) {
  race_.cancel();
  for (auto next = in_flight_.begin(); next != in_flight_.end();) {
    const auto errand = next++;
    if (errand->door == door) take_back(errand);
  }
}

void Courier::take_back_lost() {
  for (const DoorId door : doors_.take_lost()) {
    take_back_all(door);
    queries_.on_lost(door);
  }
}

// What went to a shunned door for want of a better one does not wait there once there is one.
void Courier::take_back_from_shunned() {
  if (in_flight_.empty() || !doors_.first()) return;
  const DoorId door = *in_flight_.front().door;
  if (door != doors_.first() && doors_.is_shunned(door) && !doors_.is_shunned(*doors_.first()))
    take_back_all(door);
}

void Courier::send_waiting() {
  take_back_lost();
  take_back_from_shunned();
  if (!waiting_.empty()) doors_.replace_if_shunned(doors_.first());
  while (!waiting_.empty() && doors_.first() && window_.allows(in_flight_.size())) {
    in_flight_.splice(in_flight_.end(), waiting_, waiting_.begin());
    Errand& errand = in_flight_.back();
    errand.door = doors_.first();
    errand.last_sent = runtime_.now();
    doors_.count_awaited(*errand.door, +1);
    send(errand, *errand.door);
    if (errand.first_sent) continue;
    errand.first_sent = errand.last_sent;
    if (make_sample_ && race_.wants_sample(patience())) start_race(errand);
  }
}

void Courier::send(const Errand& errand, DoorId door) {
  counts_.operations_sent += errand.operations;
  links_.send(door, errand.submit);
}

void Courier::start_race(const Errand& errand) {
  const auto second = race_.rival_of(*errand.door);
  if (!second) return;
  race_.start(*errand.door, errand.digest, errand.operations, *second, send_sample(*second));
}

Digest Courier::send_sample(DoorId door) {
  Request sample = make_sample_();
  const Digest digest = request_digest(sample);
  ++counts_.requests;
  ++counts_.samples;
  ++counts_.operations_sent;
  links_.send(door, Submit{std::move(sample)});
  return digest;
}

Duration Courier::hedge_bound(const Errand& errand) const {
  // What other doors took, in a crowd perhaps, is no excuse for one that has never answered.
  const Duration newest = doors_.has_answered(*errand.door) ? patience_.newest() : doors_.quickest_greeting();
  return std::min({patience() * 3 / 2, Patience::well_beyond(newest), longest_wait_before_asking}) +
         Patience::allowance(errand.operations);
}

void Courier::hedge(const Errand& oldest, WakeTime& wake) {
  const auto door = hedge_.next_copy(
      {*oldest.door, oldest.digest, oldest.operations, oldest.last_sent, hedge_bound(oldest)}, wake);
  if (!door) return;
  ++counts_.hedges;
  send(oldest, *door);
}

void Courier::act_on(const Hedge::Verdict& verdict) {
  for (const DoorId door : verdict.silent) blame(door);
  for (const DoorId door : verdict.free_riders) doors_.on_free_ride(door);
  // Or what still waits there would need a hedge for each request, one after another.
  for (const DoorId door : verdict.free_riders) {
    if (door != doors_.first()) take_back_all(door);
  }
}

void Courier::watch_oldest(WakeTime& wake) {
  if (in_flight_.empty()) return;
  const Errand& oldest = in_flight_.front();
  hedge(oldest, wake);
  if (!inquiry_) {
    // A request that was late at one door after another is meeting overload, and moving it adds to that.
    const auto bound = [&](Duration base) {
      return doubled(base, oldest.times_late, Patience::most) + Patience::allowance(oldest.operations);
    };
    const Duration allowed =
        hedge_.covers(oldest.digest, oldest.operations) ? patiences_for_hedge * patience() : patience();
    const Time ask_at = oldest.last_sent + bound(std::min(allowed, longest_wait_before_asking));
    if (runtime_.now() < ask_at) return wake.offer(ask_at);
    inquiry_.emplace(Inquiry{oldest.digest, DoorWatch(runtime_, oldest.last_sent, bound(patience()),
                                                      oldest.operations, trust_.cluster().f())});
    doors_.replace_if_shunned(doors_.other_than(*oldest.door));
  }
  DoorWatch& watch = inquiry_->watch;
  const auto next_step = [&] { return watch.next_step(witness()); };
  for (auto step = next_step(); step != DoorWatch::Step::wait; step = next_step()) inquire(oldest, step);
  wake.offer(watch.next_step_at());
}

void Courier::inquire(const Errand& late, DoorWatch::Step step) {
  const auto witness = this->witness();
  if (step == DoorWatch::Step::send_scout) {
    doors_.hurry();
    send(late, witness.value_or(*late.door));
  } else if (step == DoorWatch::Step::change_witness) {
    // Also finds out whether the door's connection has died without a word.
    doors_.probe(*late.door, 0);
    if (witness) doors_.rotate(*witness);
    inquiry_->passed_over = witness;
  } else if (witness) {
    ++counts_.probes;
    // An earlier probe's answer is as good, so a slow way to the witness cannot starve the inquiry.
    if (inquiry_->probe == 0) inquiry_->probe = queries_.next_number();
    inquiry_->probed = *witness;
    doors_.probe(*witness, inquiry_->probe);
  }
}

Time Courier::poll() {
  WakeTime wake(runtime_.now());
  // Each step may give work to another, and the doors' own step is free when it has none.
  race_.poll(wake);
  act_on(hedge_.poll(wake));
  doors_.poll(wake);
  send_waiting();
  watch_oldest(wake);
  queries_.poll(patience(), wake);
  doors_.poll(wake);
  send_waiting();
  watch_oldest(wake);
  wake.offer(window_.paused_until());
  return wake.earliest();
}

}  // namespace keelhold
