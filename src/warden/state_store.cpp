#include "warden/state_store.hpp"

#include <utility>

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

}  // namespace

StateStore::StateStore(const WardenSettings& settings, const SigningKey& key, Runtime& runtime, Files& files,
                       WardenLinks& links, Verifier& verifier, WardenState& state, OnSaved on_saved)
    : key_(key),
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

void StateStore::on_report(HostId host, const WardenRecord& record) {
  if (host >= witnesses_.size()) return;
  if (is_later(record) && !std::exchange(state_.is_old, true))
    runtime_.warn("host {} has witnessed a later state than this warden's", host);
  Witness& witness = witnesses_[host];
  witness.record = record;
  witness.wardens = verifier_.learn(record.wardens) ? record.wardens.list : WardenList{};
  if (is_witnessed_ || is_writing_ || state_.is_old || !has_majority()) return;
  is_witnessed_ = true;
  const auto has_news = [&](const Witness& one) {
    return holds_record(one) && !carries_news_of(record_.wardens.list, one.wardens);
  };
  if (std::ranges::any_of(witnesses_, has_news)) return;
  saved_ = decode<WardenState>(written_).value();
  on_saved_(*saved_, written_at_);
}

// One agent's word is enough, since only this warden can have signed it.
bool StateStore::is_later(const WardenRecord& record) const {
  return record.seat == state_.seat && record.term == state_.term && record.generation > state_.generation &&
         verifier_.cluster().verify(key_.public_key(), subject_of(record), record.signature);
}

// Of replaced wardens, than the next state will.
bool StateStore::knows_more(const Witness& witness) const {
  return !carries_news_of(state_.wardens.list, witness.wardens);
}

bool StateStore::holds_record(const Witness& witness) const {
  const auto name = [](const WardenRecord& one) { return std::tie(one.term, one.generation, one.state); };
  return witness.record && name(*witness.record) == name(record_) && !knows_more(witness);
}

// Hosts may have been added since the state was written. A later state, which this one may be an old copy of,
// was witnessed by a majority of however many there were at that time.
bool StateStore::has_majority() const {
  std::size_t holders = 0;
  std::size_t counted = 0;
  bool last_holds = false;
  for (std::size_t hosts = 1; hosts <= witnesses_.size(); ++hosts) {
    const Witness& witness = witnesses_[hosts - 1];
    if (witness.counts) {
      ++counted;
      last_holds = holds_record(witness);
      if (last_holds) ++holders;
    }
    // Of an even number, the last breaks a tie. Any two such halves still share an agent.
    const bool is_majority = 2 * holders + (last_holds ? 1 : 0) > counted;
    if (hosts >= std::min(hosts_when_written_, witnesses_.size()) && !is_majority) return false;
  }
  return true;
}

void StateStore::poll() {
  if (is_writing_) return;
  if (is_witnessed_ && state_.hosts != witnesses_.size()) {
    // An old copy of the disk has the old configuration too, and asks only the hosts of that time. So those
    // must witness a later state before a majority of the new pool is enough.
    if (!has_written_) return write();
    state_.hosts = static_cast<HostId>(witnesses_.size());
  }
  if ((is_witnessed_ || state_.is_old) && encode(state_) != written_) return write();
  if (is_witnessed_ && runtime_.now() >= written_at_ + save_again_after) return write();
  if (!state_.is_old) send_record();
}

void StateStore::write() {
  is_writing_ = has_written_ = true;
  is_witnessed_ = false;
  ++state_.generation;
  runtime_.run(
      Queue::log, [&files = files_, state = state_] { return save_state(state, files); },
      [this, state = state_](const Expected<>& outcome) {
        if (!outcome) return runtime_.halt(outcome.error());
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
    if (!carries_news_of(record.wardens.list, witness.wardens)) record.wardens = state_.wardens;
    links_.send_to_agent(host, record);
  }
}

void StateStore::add_alarms(std::vector<Alarm>& alarms) const {
  if (is_witnessed_ || is_writing_ || runtime_.now() < written_at_ + alarm_delay) return;
  const auto holders =
      std::ranges::count_if(witnesses_, [&](const Witness& one) { return one.counts && holds_record(one); });
  alarms.push_back(
      {"state_unwitnessed",
       fmt::format("the warden does nothing until most of its agents have recorded its state: {} of {} have",
                   holders, std::ranges::count_if(witnesses_, &Witness::counts))});
}

}  // namespace keelhold
