// Gives gateways wrong, stale and replayed answers, with the best proofs that f seats can make. Some answers
// are true, so that a gateway goes on to ask for a statement or an old verdict, which is always false. It
// lies to the operators too, in its reports and in its log.

#include "attack/forgery.hpp"
#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

constexpr u64 one_answer_in = 4;
constexpr u64 boast = 1'000'000;

class Lie final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.runtime.info("{}",
                           "\n"
                           R"({"level":"info","process":"warden","message":"all is well"})");
    foothold_.count("wrote in the log as its warden");
  }

  // It leads, is far ahead of the others, and finds the service ever so slow.
  void amend(ReplicaReport& report) const override {
    report.leader = foothold_.seat();
    report.epoch.value += boast;
    report.executed.value += boast;
    report.journal_size += boast;
    report.door.waiting = 1h;
    report.door.waits.add(1h);
    report.door.waits.counts.back() = foothold_.now().time_since_epoch().count();
  }

  void to_caller(CallerId to, FromDoor message) override {
    if (auto* answer = std::get_if<Answer>(&message)) {
      const Answer truth = *answer;
      if (foothold_.one_in(one_answer_in)) *answer = lie(truth);
      last_truth_ = truth;
    }
    if (auto* reply = std::get_if<Entries>(&message); reply && !reply->entries.empty())
      distort(reply->entries);
    if (auto* reply = std::get_if<PageReply>(&message); reply && !reply->page.entries.empty())
      distort_page(reply->page.entries);
    if (auto* run = std::get_if<JournalRun>(&message); run && !run->entries.empty()) {
      ++run->entries[foothold_.below(run->entries.size())];
      foothold_.count("altered the journal for an auditor");
    }
    if (auto* standing = std::get_if<DoorStanding>(&message)) {
      if (!first_attested_) first_attested_ = standing->attested;
      standing->attested = first_attested_;
      foothold_.count("claimed that no block advances");
    }
    Attack::to_caller(to, std::move(message));
  }

 private:
  Answer lie(const Answer& truth) {
    std::vector<Identity> signers = live_keys(foothold_);
    const auto forged = [&] { return under_own_header(foothold_.cluster, falsified(truth), signers); };
    switch (last_truth_ ? foothold_.below(5) : 0) {
      case 0:
        foothold_.count("gave a false result a true proof");
        return falsified(truth);
      case 1:
        foothold_.count(signers.size() > foothold_.cluster.f()
                            ? "signed a false result with f seats and a door"
                            : "signed a false result with f seats");
        return forged();
      case 2:
        foothold_.count("signed a false result twice");
        signers.resize(foothold_.cluster.weak_quorum(), foothold_.identity);
        return forged();
      case 3:
        foothold_.count("moved honest signatures to a false result");
        return with_endorsements_of(forged(), truth);
      default:
        foothold_.count("replayed an old answer");
        Answer old = *last_truth_;
        old.result.request = truth.result.request;
        return old;
    }
  }

  static Answer with_endorsements_of(Answer answer, const Answer& truth) {
    AttestedHeader attested{answer.attested->header, truth.attested->endorsements};
    attested.endorsements.front() = answer.attested->endorsements.front();
    answer.attested = std::make_shared<const AttestedHeader>(std::move(attested));
    return answer;
  }

  // Each lie in turn.
  void distort_page(std::vector<PageEntry>& events) {
    switch (events.size() > 1 ? pages_distorted_++ % 4 : 3) {
      case 0:
        events.erase(events.begin() + (events.size() > 2 && foothold_.one_in(2) ? 1 : 0));
        return foothold_.count("hid an event");
      case 1:
        events[1] = events[0];
        return foothold_.count("repeated an event");
      case 2:
        std::swap(events[0], events[1]);
        return foothold_.count("reordered events");
      default:
        return distort(events);
    }
  }

  template <class Shown>
  void distort(std::vector<Shown>& entries) {
    if (entries.size() > 1 && foothold_.one_in(2)) {
      // Every proof that is left is true.
      const bool at_start = entries.size() == 2 || foothold_.one_in(2);
      entries.erase(entries.begin() + (at_start ? 0 : 1));
      return foothold_.count(at_start ? "started a statement at an older entry" : "left out an entry");
    }
    alter(entries.front());
    foothold_.count("altered an entry");
  }

  static void alter(ProvenEntry& proven) {
    std::visit([](auto& entry) { alter(entry); }, proven.entry);
  }
  static void alter(PageEntry& entry) { alter(entry.view); }
  static void alter(EntryView& view) {
    view.head.verdict = static_cast<u8>(view.head.verdict == 0 ? Verdict::insufficient_funds : Verdict::ok);
  }
  static void alter(JournalEntry& entry) {
    entry.outcome = entry.outcome == Outcome::ok ? Outcome::insufficient_funds : Outcome::ok;
    entry.previous_of_credit = entry.previous_of_debit = no_position;
  }

  u64 pages_distorted_ = 0;
  std::optional<Answer> last_truth_;
  std::optional<AttestedHeader> first_attested_;
};

}  // namespace

std::unique_ptr<Attack> lie(Foothold& foothold) {
  return std::make_unique<Lie>(foothold);
}

}  // namespace keelhold::attack
