#include "replica/witnesses.hpp"

#include "base/overloaded.hpp"
#include "base/rank.hpp"

namespace keelhold {
namespace {

// For the witnesses that are not preferred. It bounds how old a third copy can be.
constexpr Duration refresh_beat = 100ms;
// The sandbox allows ten connections a second to one address.
constexpr Duration redial_delay = 200ms;
// A machine that lost power closes no connection. It doubles, so that a disk that is merely slow gets
// through.
constexpr Duration answer_timeout = 2s;
constexpr u32 max_doublings = 4;
constexpr Duration stuck_after = 5s;
constexpr Duration unreached_after = 5s;
// A preferred witness is slow once it has taken this many times the usual, within these bounds. On a busy
// disk a shorter wait would only double the syncs.
constexpr int hedge_factor = 3;
constexpr Duration min_hedge = 2ms;
constexpr Duration max_hedge = 50ms;
// A witness that is further behind gets a whole, which is about as long.
constexpr std::size_t max_delta_records = 16;
// Before the lease ends, for the final copy to reach a witness and its outline the agent.
constexpr Duration final_copy_margin = 2s;

struct FinalOutline {
  VoterId voter;
  VotePiece votes;
  bool is_sure = false;
};

}  // namespace

void Witnesses::start(WitnessHello hello, const std::vector<WitnessContact>& contacts,
                      const VotePiece& logged, bool is_first_process) {
  KEELHOLD_ASSERT(links_by_index_.empty() && contacts.size() >= WitnessLimits::write_quorum);
  hello_ = std::move(hello);
  for (const WitnessContact& contact : contacts) links_by_index_.push_back({.contact = contact});
  copy_.join(logged);
  logged_height_ = logged.basis.executed;
  has_read_ = is_first_process;
  is_sure_ = is_first_process;
  if (has_read_) write_back();
  consider_copies();
}

void Witnesses::on_contacts(const std::vector<WitnessContact>& contacts) {
  for (std::size_t index = 0; index < count(); ++index) {
    Link& link = links_by_index_[index];
    const auto found = std::ranges::find(contacts, link.contact.host, &WitnessContact::host);
    if (found == contacts.end() || *found == link.contact) continue;
    runtime_.info("the witness of host {} has a new key or address", found->host);
    link.contact = *found;
    link.overdue.reset();
    link.timeouts = 0;
    dial(index);
  }
}

void Witnesses::on_predecessors_final_copy(const Bytes& outline) {
  predecessors_final_copy_ = outline;
  consider_copies();
}

// No vote leaves before the disk has it.
void Witnesses::on_disks_are_true() {
  if (!takes_operators_word(eligibility_of(evidence()))) return;
  runtime_.warn("goes on from its disk, by the operators' word that it is not old");
  has_read_ = true;
  become_sure();
}

// Every witness gets its mark at once.
void Witnesses::become_sure() {
  KEELHOLD_ASSERT(has_read_);
  if (std::exchange(is_sure_, true)) return;
  for (Link& link : links_by_index_) link.sent_at = {};
  write_back();
}

void Witnesses::enter(Link& link, Link::State state) {
  if (link.state == Link::State::idle) link.last_idle = runtime_.now();
  link.state = state;
  link.since = runtime_.now();
  if (link.is_up()) return;
  link.is_preferred = false;
  link.sent = link.stored = 0;
  link.sent_at = {};
}

void Witnesses::on_down(std::size_t index) {
  enter(links_by_index_.at(index), Link::State::down);
}

void Witnesses::on_message(std::size_t index, const FromWitness& message) {
  Link& link = links_by_index_.at(index);
  std::visit(Overloaded{[&](const ShownCopy& shown) { on_shown(link, shown); },
                        [&](const PieceStored& stored) {
                          if (link.overdue == stored.serial) resume_writing(link);
                          on_stored(link, stored.serial);
                        }},
             message);
}

// The old connection works after all. A new one may never come, since dialling needs the host's agent.
void Witnesses::resume_writing(Link& link) {
  KEELHOLD_ASSERT(link.overdue && !link.is_up());
  link.state = Link::State::writing;
  link.since = {};  // so that the answer counts as slow
  link.sent = *link.overdue;
  link.overdue.reset();
}

void Witnesses::on_shown(Link& link, const ShownCopy& shown) {
  // A connection may show its copy late, when a newer dial has already failed.
  if (link.is_up()) return;
  enter(link, Link::State::idle);
  link.overdue.reset();
  link.has_answered = true;
  // One that has no copy may have lost it, and so proves nothing.
  bool is_copy = !shown.pieces.empty();
  bool has_news = false;
  for (const Bytes& bytes : shown.pieces) {
    // The copy that `join` writes is empty.
    const auto piece = bytes.empty() ? VotePiece{} : decode<VotePiece>(bytes);
    is_copy = is_copy && piece;
    if (piece && copy_.join(*piece)) has_news = true;
    if (piece) shown_height_ = std::max(shown_height_, piece->basis.executed);
  }
  link.had_copy = link.had_copy || is_copy;
  link.had_mark = link.had_mark || (is_copy && shown.is_marked.value);
  has_news_ = has_news_ || has_news;
  if (has_read_ && has_news) write_back();
  consider_copies();
}

void Witnesses::consider_copies() {
  const auto those_that = [&](bool Link::* have) {
    return static_cast<std::size_t>(std::ranges::count(links_by_index_, true, have));
  };
  const Recall recall = recall_of({count(), those_that(&Link::has_answered), those_that(&Link::had_copy),
                                   those_that(&Link::had_mark), recall_by_final_copy()});
  if (!has_read_ && !final_copy_ && recall != Recall::partial) {
    has_read_ = true;
    write_back();
  }
  if (has_read_ && recall == Recall::sure) become_sure();
}

// It does not matter whether the disk has supplied the votes, or a witness.
Recall Witnesses::recall_by_final_copy() const {
  if (!predecessors_final_copy_) return Recall::partial;
  const auto outline = decode<FinalOutline>(*predecessors_final_copy_);
  if (!outline || outline->voter != voter() || !copy_.covers(outline->votes)) return Recall::partial;
  return outline->is_sure ? Recall::sure : Recall::unsure;
}

VoteEvidence Witnesses::evidence() const {
  const Recall read = is_sure_ ? Recall::sure : Recall::unsure;
  return {.recall = has_read_ ? read : Recall::partial,
          .lacks_copies = lacks_copies(),
          .is_refuted = is_disk_known_old()};
}

// One copy alone may lack votes that only the lost witnesses had. This process knows better, and dead hosts
// are seldom replaced before its lease ends. So it leaves that knowledge with its agent, off the disk.
Time Witnesses::consider_final_copy() {
  const LeaseTerms& lease = hello_.lease.terms;
  const Time now = runtime_.now();
  const Time due = lease.expires - std::min(final_copy_margin, (lease.expires - lease.starts) / 4);
  const Time probe_at = due - answer_timeout - OwnPauses::beat;
  if (now < probe_at) return probe_at;
  if (final_copy_ || now >= lease.expires) return never;
  // Only a write shows that an idle witness has lost power.
  if (!std::exchange(has_probed_, true) && has_read_ && unwitnessed_.empty()) write_back();
  if (now < due) return due;
  const auto up = static_cast<std::size_t>(std::ranges::count_if(links_by_index_, &Link::is_up));
  if (!has_read_) {
    final_copy_ = predecessors_final_copy_;
  } else if (up < WitnessLimits::write_quorum) {
    final_copy_ = encode(FinalOutline{voter(), copy_.outline(), is_sure_});
    write_back();
  }
  return never;
}

// What a process finds may have reached only its own disk, or only one witness.
void Witnesses::write_back() {
  recent_.clear();
  written_back_at_ = ++serial_;
  unwitnessed_.push_back({serial_, witnessed_mark_, runtime_.now()});
}

void Witnesses::on_stored(Link& link, Serial serial) {
  if (link.state != Link::State::writing || serial != link.sent) return;
  const Time now = runtime_.now();
  // A disk that stays slow keeps its longer timeout, or each write would be given up once and made again.
  if (now < link.since + answer_timeout / 2) link.timeouts = 0;
  enter(link, Link::State::idle);
  link.stored = serial;
  std::vector<Serial> stored;
  stored.reserve(count());
  for (const Link& one : links_by_index_) stored.push_back(one.stored);
  const Serial reached = nth_highest(std::move(stored), WitnessLimits::write_quorum);
  if (reached <= witnessed_serial_ || final_copy_) return;
  if (now >= hedge_at()) {
    for (Link& one : links_by_index_) one.is_preferred = one.stored >= reached;
  }
  witnessed_serial_ = reached;
  last_save_time_ = now - unwitnessed_.front().since;
  save_time_ += (last_save_time_ - save_time_) / 16;
  for (; !unwitnessed_.empty() && unwitnessed_.front().serial <= reached; unwitnessed_.pop_front())
    witnessed_mark_ = std::max(witnessed_mark_, unwitnessed_.front().mark);
}

void Witnesses::on_record(const OrderingRecord& record, LogMark mark) {
  if (auto vote = vote_record_in(record)) held_back_.emplace_back(mark, std::move(*vote));
}

void Witnesses::on_state(const VoteBasis& basis, LogMark logged) {
  unsynced_states_.emplace_back(logged, basis);
}

// A copy that named an epoch whose first block a power cut could take from every disk would never be usable.
void Witnesses::admit_records() {
  for (; !held_back_.empty(); held_back_.pop_front()) {
    auto& [mark, record] = held_back_.front();
    if (epoch_of_vote(record) > copy_.basis().newest) return;
    copy_.join(record);
    recent_.push_back(std::move(record));
    if (recent_.size() > max_delta_records) recent_.pop_front();
    unwitnessed_.push_back({++serial_, mark, runtime_.now()});
  }
}

// The warden lists first the hosts whose disks are least busy.
void Witnesses::choose_preferred() {
  auto preferred = static_cast<std::size_t>(std::ranges::count(links_by_index_, true, &Link::is_preferred));
  for (Link& link : links_by_index_) {
    if (preferred >= WitnessLimits::write_quorum) return;
    if (link.is_preferred || !link.is_up()) continue;
    link.is_preferred = true;
    ++preferred;
  }
}

Time Witnesses::hedge_at() const {
  if (unwitnessed_.empty()) return never;
  return unwitnessed_.front().since + std::clamp(hedge_factor * save_time_, min_hedge, max_hedge);
}

// An answer may be waiting to be read. Giving up on it would take a new connection, and so the host's agent.
void Witnesses::discount_own_pause() {
  if (!pauses_.look(runtime_.now()) || !began_) return;
  pauses_.discount(*began_);
  for (Unwitnessed& one : unwitnessed_) pauses_.discount(one.since);
  for (Link& link : links_by_index_) {
    pauses_.discount(link.since);
    pauses_.discount(link.last_idle);
  }
}

Time Witnesses::poll(LogMark log_synced) {
  discount_own_pause();
  if (final_copy_) {
    unsynced_states_.clear();
    held_back_.clear();
  }
  for (; !unsynced_states_.empty() && unsynced_states_.front().first <= log_synced;
       unsynced_states_.pop_front())
    copy_.join(unsynced_states_.front().second);
  if (!began_) {
    began_ = runtime_.now();
    for (Link& link : links_by_index_) link.last_idle = *began_;
    for (Unwitnessed& one : unwitnessed_) one.since = *began_;
  }
  admit_records();
  choose_preferred();
  Time wake = std::min(consider_final_copy(), runtime_.now() + OwnPauses::beat);
  for (std::size_t index = 0; index < count(); ++index) wake = std::min(wake, tend(index));
  return wake;
}

Time Witnesses::tend(std::size_t index) {
  Link& link = links_by_index_[index];
  const Time now = runtime_.now();
  if (link.state == Link::State::idle) {
    if (!has_read_ || link.stored == serial_) return never;
    const Time due = link.is_preferred ? now : std::min(link.sent_at + refresh_beat, hedge_at());
    if (now < due) return due;
    send(index);
  }
  if (link.contact.address == Address{}) return never;  // the warden's configuration lacks that host
  const auto timeout = [&] { return answer_timeout * (1 << link.timeouts); };
  const Time redial_at = link.since + (link.state == Link::State::down ? redial_delay : timeout());
  if (now < redial_at) return redial_at;
  if (link.state == Link::State::writing) {
    link.timeouts = std::min(link.timeouts + 1, max_doublings);
    link.overdue = link.sent;
  }
  dial(index);
  return now + timeout();
}

void Witnesses::dial(std::size_t index) {
  Link& link = links_by_index_[index];
  enter(link, Link::State::dialling);
  links_.dial(index, link.contact, hello_);
}

void Witnesses::send(std::size_t index) {
  Link& link = links_by_index_[index];
  StorePiece message{.serial = serial_, .is_sure = {is_sure_}};
  const Serial behind = serial_ - link.stored;
  if (link.stored != 0 && behind <= recent_.size() && link.pieces < WitnessLimits::copy_pieces) {
    const auto first = recent_.end() - static_cast<std::ptrdiff_t>(behind);
    message.piece = encode(VotePiece{copy_.basis(), {first, recent_.end()}});
    if (link.bytes + message.piece.size() <= WitnessLimits::copy_bytes) message.base = link.stored;
  }
  if (!message.base) {
    message.piece = encode(copy_.whole());
    link.pieces = link.bytes = 0;
  }
  ++link.pieces;
  link.bytes += message.piece.size();
  enter(link, Link::State::writing);
  link.sent = serial_;
  link.sent_at = runtime_.now();
  links_.send(index, message);
}

bool Witnesses::is_stuck() const {
  if (!began_ || count() == 0) return false;
  const Time since = !has_read_ ? *began_ : unwitnessed_.empty() ? never : unwitnessed_.front().since;
  return since < runtime_.now() - stuck_after;
}

std::vector<WitnessStatus> Witnesses::statuses() const {
  std::vector<WitnessStatus> all;
  for (const Link& link : links_by_index_) {
    all.push_back({link.contact, link.has_answered ? WitnessReach::reached : WitnessReach::awaited});
    if (began_ && !link.is_up() && link.last_idle < runtime_.now() - unreached_after)
      all.back().reach = WitnessReach::unreached;
  }
  return all;
}

bool Witnesses::lacks_copies() const {
  const auto answered =
      static_cast<std::size_t>(std::ranges::count(links_by_index_, true, &Link::has_answered));
  return !has_read_ && !final_copy_ && is_stuck() && answered >= WitnessLimits::write_quorum;
}

}  // namespace keelhold
