#include "warden/state_store.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/record.hpp"

namespace keelhold {
namespace {

constexpr Duration resend_interval = 200ms;
// Well within ClockCheck::saved_list_lifetime, even on slow disks.
constexpr Duration save_again_after = 10s;
// For the agents to start, or a connection to come back, before an alarm is raised.
constexpr Duration alarm_delay = 5s;

struct SavedState {
  static constexpr std::string_view domain = "keelhold/warden-record";

  Seat seat = 0;
  Term term = 0;
  u64 generation = 0;
  Digest state{};
};

Digest subject_of(const WardenRecord& record) {
  return digest_of(SavedState{record.seat, record.term, record.generation, record.state});
}

bool is_same_state(const WardenRecord& one, const WardenRecord& other) {
  return one.term == other.term && one.generation == other.generation && one.state == other.state;
}

}  // namespace

bool is_genuine(const WardenRecord& record, Seat seat, Verifier& verifier) {
  if (record.seat != seat || !verifier.learn(record.wardens)) return false;
  const Appointment author = warden_of(verifier.cluster(), record.wardens.list, seat);
  return author.term == record.term &&
         verifier.cluster().verify(author.key, subject_of(record), record.signature);
}

StateStore::StateStore(const WardenSettings& settings, const SigningKey& key, Runtime& runtime, Files& files,
                       WardenLinks& links, Verifier& verifier, WardenState& state, OnSaved on_saved)
    : settings_(settings),
      key_(key),
      runtime_(runtime),
      files_(files),
      links_(links),
      verifier_(verifier),
      state_(state),
      on_saved_(std::move(on_saved)),
      witnesses_(settings.hosts.size()) {
  for (std::size_t host = 0; host < witnesses_.size(); ++host)
    witnesses_[host].counts = settings.hosts[host].role != Role::door;
  on_written(state);
}

bool StateStore::on_report(HostId host, const WardenRecord& record) {
  if (host >= witnesses_.size()) return false;
  Witness& witness = witnesses_[host];
  witness.record = record;
  witness.record->contents = {};
  witness.wardens = verifier_.learn(record.wardens) ? record.wardens.list : WardenList{};
  const bool has_contents = !is_writing_ && sha256({record.contents}) == record.state;
  if (has_contents && supersedes(record) && is_from_lost_line(record)) witness.lost_state = record.state;
  // An agent that has been restored since can never give the state that it showed.
  witness.later_generation = 0;
  if (is_passed_over(witness)) {
    lost_generation_ = std::max(lost_generation_, record.generation);
  } else if (supersedes(record)) {
    witness.later_generation = record.generation;
    if (has_contents && !was_witnessed_) return adopt(record);
    if (was_witnessed_) give_way_to(host, has_contents ? &record : nullptr);
    if (runtime_.now() >= witness.next_ask) {
      witness.next_ask = runtime_.now() + resend_interval;
      links_.send_to_agent(host, AskState{});
    }
  }
  // The very next state may never have been saved. One beyond that shows that it was.
  const bool is_old = state_.generation == 0 || latest_generation() > state_.generation + 1;
  if (is_witnessed_ || is_writing_ || adopted_ || is_old || obstacle_) return false;
  if (!has_majority([this](const Witness& one) { return holds_record(one); })) return false;
  is_witnessed_ = was_witnessed_ = true;
  const auto has_news = [&](const Witness& one) {
    return holds_record(one) && !carries_news_of(record_.wardens.list, one.wardens);
  };
  if (std::ranges::any_of(witnesses_, has_news)) return false;
  saved_ = decode<WardenState>(written_).value();
  on_saved_(*saved_, written_at_);
  return false;
}

// One agent's word is enough, since only this warden can have signed it.
bool StateStore::is_own(const WardenRecord& record) const {
  return record.seat == state_.seat && record.term == state_.term &&
         verifier_.cluster().verify(key_.public_key(), subject_of(record), record.signature);
}

// After a rollback two states can have one generation. At most one of them has a majority.
bool StateStore::supersedes(const WardenRecord& record) const {
  if (record.generation != state_.generation) return record.generation > state_.generation && is_own(record);
  return !is_writing_ && !adopted_ && record.state != record_.state && is_held_by_most(record) &&
         is_own(record);
}

// The warden and most of its hosts were restored from snapshots, and this host was not. Along one line of
// states that time never falls.
bool StateStore::is_from_lost_line(const WardenRecord& record) const {
  const auto other = decode<WardenState>(record.contents);
  return other && other->latest_lease_start < state_.latest_lease_start;
}

// Taking a lost line's state would forget every replica that has been made since the restore.
bool StateStore::is_passed_over(const Witness& witness) const {
  const auto is_lost = [](const Witness& one) { return one.record && one.record->state == one.lost_state; };
  return is_lost(witness) && is_own(*witness.record) && has_majority(std::not_fn(is_lost));
}

u64 StateStore::latest_generation() const {
  return std::ranges::max_element(witnesses_, {}, &Witness::later_generation)->later_generation;
}

// What this run has gathered in memory was for the state that it had, so it ends. It leaves the later state on
// the disk if it can, since that agent may be the last to answer the next run too.
void StateStore::give_way_to(HostId host, const WardenRecord* record) {
  Witness& witness = witnesses_[host];
  if (runtime_.now() > witness.next_ask + alarm_delay) witness.first_asked = runtime_.now();
  if (obstacle_ || (record == nullptr && runtime_.now() < witness.first_asked + alarm_delay)) return;
  obstacle_ =
      Error{fmt::format("host {} has a later state than this warden's: start it again to catch up", host)};
  if (record == nullptr) return;
  const auto later = decode_stored<WardenState>("it", record->contents);
  if (!later || !check_belongs(*later, settings_)) return;
  if (const Expected<> saved = save_state(*later, files_); !saved) obstacle_ = saved.error();
}

bool StateStore::is_held_by_most(const WardenRecord& record) const {
  return has_majority([&](const Witness& one) { return one.record && is_same_state(*one.record, record); });
}

bool StateStore::adopt(const WardenRecord& record) {
  auto state = decode_stored<WardenState>("it", record.contents);
  const Expected<> fits =
      state.and_then([&](const WardenState& one) { return check_belongs(one, settings_); });
  if (!fits) {
    misfit_ = Error{"cannot take the warden's state from its agents: " + fits.error().message};
    // Otherwise it may be an old one, and another agent may have a later one that fits.
    if (is_held_by_most(record)) obstacle_ = misfit_;
    return false;
  }
  misfit_.reset();
  runtime_.warn("the warden's state was old or lost: taking generation {} from an agent", record.generation);
  state_ = std::move(*state);
  verifier_.learn(state_.wardens);
  adopted_ = state_;
  return true;
}

// Of replaced wardens, than the next state will.
bool StateStore::knows_more(const Witness& witness) const {
  return !carries_news_of(state_.wardens.list, witness.wardens);
}

bool StateStore::holds_record(const Witness& witness) const {
  return witness.record && is_same_state(*witness.record, record_) && !knows_more(witness);
}

// Hosts may have been added since the state was written. A later state, which this one may be an old copy of,
// was witnessed by a majority of however many there were at that time.
bool is_majority(const WardenSettings& settings, std::size_t hosts_when_written,
                 const std::function<bool(HostId)>& holds) {
  std::size_t holders = 0;
  std::size_t counted = 0;
  bool last_holds = false;
  for (std::size_t hosts = 1; hosts <= settings.hosts.size(); ++hosts) {
    const auto host = static_cast<HostId>(hosts - 1);
    if (settings.hosts[host].role != Role::door) {
      ++counted;
      last_holds = holds(host);
      if (last_holds) ++holders;
    }
    // Of an even number, the last breaks a tie. Any two such halves still share an agent.
    const bool is_majority = 2 * holders + (last_holds ? 1 : 0) > counted;
    if (hosts >= std::min(hosts_when_written, settings.hosts.size()) && !is_majority) return false;
  }
  return true;
}

bool StateStore::has_majority(const std::function<bool(const Witness&)>& holds) const {
  return is_majority(settings_, hosts_when_written_, [&](HostId host) { return holds(witnesses_[host]); });
}

void StateStore::poll() {
  if (is_writing_ || obstacle_) return;
  if (adopted_) return put_on_disk(*std::exchange(adopted_, std::nullopt));
  if (is_witnessed_ && state_.hosts != witnesses_.size()) {
    // An old copy of the disk has the old configuration too, and asks only the hosts of that time. So those
    // must witness a later state before a majority of the new pool is enough.
    if (!has_written_) return write();
    state_.hosts = static_cast<HostId>(witnesses_.size());
  }
  if (is_witnessed_ && encode(state_) != written_) return write();
  if (is_witnessed_ && runtime_.now() >= written_at_ + save_again_after) return write();
  if (state_.generation > 0) send_record();
}

void StateStore::write() {
  has_written_ = true;
  state_.generation = std::max(state_.generation + 1, lost_generation_);
  state_.configured = known_hosts(settings_);
  put_on_disk(state_);
}

void StateStore::put_on_disk(const WardenState& state) {
  is_writing_ = true;
  is_witnessed_ = false;
  write_began_ = runtime_.now();
  runtime_.run(
      Queue::log, [&files = files_, state] { return save_state(state, files); },
      [this, state](const Expected<>& outcome) {
        if (!outcome) return runtime_.halt(outcome.error());
        // Agents held an adopted state before it was written, and their word is dated from the write.
        for (Witness& witness : witnesses_) {
          if (!has_written_) witness.record.reset();
        }
        on_written(state);
      });
}

void StateStore::on_written(const WardenState& state) {
  is_writing_ = false;
  written_ = encode(state);
  record_ = {state.term, state.generation, sha256({written_}), state.wardens, state.seat};
  record_.signature = verifier_.cluster().sign(key_, subject_of(record_));
  hosts_when_written_ = state.hosts;
  written_at_ = runtime_.now();
}

void StateStore::send_record() {
  const Time now = runtime_.now();
  for (HostId host = 0; host < static_cast<HostId>(witnesses_.size()); ++host) {
    Witness& witness = witnesses_[host];
    if (!witness.record || holds_record(witness) || knows_more(witness)) continue;
    if (witness.sent_generation == record_.generation && now < witness.sent + resend_interval) continue;
    witness.sent_generation = record_.generation;
    witness.sent = now;
    WardenRecord record = record_;
    if (written_.size() <= WardenRecord::contents_bytes_max) record.contents = written_;
    if (!carries_news_of(record.wardens.list, witness.wardens)) record.wardens = state_.wardens;
    links_.send_to_agent(host, record);
  }
}

void StateStore::add_alarms(std::vector<Alarm>& alarms) const {
  if (is_writing_ && runtime_.now() >= write_began_ + alarm_delay) {
    alarms.push_back(
        {"state_unwitnessed",
         fmt::format(
             "the warden does nothing until its own disk has taken its state, and has waited {:.0f} s",
             in_seconds(runtime_.now() - write_began_))});
  }
  if (is_witnessed_ || is_writing_ || runtime_.now() < written_at_ + alarm_delay) return;
  if (state_.generation == 0 || latest_generation() > state_.generation) {
    return alarms.push_back(
        {"state_unwitnessed",
         misfit_ ? misfit_->message
                 : "the warden's state is old or lost, and no agent has given it the latest"});
  }
  const auto holders =
      std::ranges::count_if(witnesses_, [&](const Witness& one) { return one.counts && holds_record(one); });
  alarms.push_back(
      {"state_unwitnessed",
       fmt::format("the warden does nothing until most of its agents have recorded its state: {} of {} have",
                   holders, std::ranges::count_if(witnesses_, &Witness::counts))});
}

}  // namespace keelhold
