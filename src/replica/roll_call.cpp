#include "replica/roll_call.hpp"

#include "consensus/view_change.hpp"

namespace keelhold {
namespace {

constexpr Duration absent_after = 2s;

// A view change would not carry over a block that has been executed and has no lock.
bool leads_to(BlockChain chain, const std::map<Height, Lock>& locks, const BlockChain& end) {
  if (end.height <= chain.height) return true;
  while (chain.height < end.height) {
    const auto next = locks.find(chain.height + 1);
    if (next == locks.end()) return false;
    chain = {next->first, extend_chain(chain.digest, digest_of(next->second.block))};
  }
  return chain == end;
}

}  // namespace

RollCall::RollCall(const Process& process, EpochTerms terms) : process_(process), terms_(std::move(terms)) {
  for (Seat seat = 0; seat < process_.cluster.seats(); ++seat) {
    if (seat != process_.seat()) others_.try_emplace(seat);
  }
}

CallRoll RollCall::question(View view) const {
  const std::optional<View> earliest = earliest_view();
  return {terms_.epoch, round_, earliest ? std::max(*earliest, view) : View{}};
}

void RollCall::on_answer(const Lease& from, const RollAnswer& answer) {
  const auto found = others_.find(from.terms.seat);
  if (found == others_.end() || !terms_.has_member(from) || answer.locks.size() > limits::pipeline_depth)
    return;
  Member& known = found->second;
  const Time now = process_.now();
  if (!known.heard_at || known.process != from.terms.key) {
    if (known.heard_at && now < *known.heard_at + silence) return;
    // Unsure processes count only if all of them ran at one moment. Otherwise each seat in turn could be
    // restored, answer, and recover, and no answer would be true.
    known = {.process = from.terms.key, .heard_at = now};
    ++round_;
    for (auto& [seat, other] : others_) other.first.reset();
  }

  Member member = known;
  const bool is_first = !member.first && !member.first_sure;
  if (!member.first && answer.round == round_) member.first = answer.view;
  if (!member.first_sure && answer.memory == Memory::sure) member.first_sure = answer.view;
  if (is_first || answer.view != member.view) member.executed = {answer.executed, answer.chain};
  member.view = answer.view;
  member.memory = answer.memory;
  member.heard_at = now;
  if (member.has_moved()) {
    for (const Lock& lock : answer.locks) {
      if (!is_valid(process_.verifier, terms_, lock)) return;
      shown_.join(VoteRecord(lock));
    }
  }
  known = member;
}

// The lowest that is above enough first answers.
std::optional<View> RollCall::earliest_view() const {
  std::vector<View> sure;
  std::optional<View> earliest = View{1};
  for (const auto& [seat, member] : others_) {
    // One that has gone since would never give its second answer.
    if (member.first_sure && member.heard_at > process_.now() - absent_after)
      sure.push_back(*member.first_sure + 1);
    if (!member.first) earliest.reset();
    if (earliest && member.first) earliest = std::max(*earliest, *member.first + 1);
  }
  if (sure.size() < process_.cluster.blocking_set()) return earliest;
  std::ranges::sort(sure);
  const View by_sure = sure[process_.cluster.blocking_set() - 1];
  return std::min(by_sure, earliest.value_or(by_sure));
}

RollCall::Locks RollCall::joined_with(const std::vector<Lock>& own) const {
  VoteCopy joined;
  for (const Lock& lock : own) joined.join(VoteRecord(lock));
  joined.join(shown_.whole());
  Locks locks;
  for (VoteRecord& record : joined.whole().records) {
    if (auto* lock = std::get_if<Lock>(&record)) locks.emplace(lock->block.height, std::move(*lock));
  }
  return locks;
}

// As far down as a view change looks.
bool RollCall::covers_own(const Locks& locks, Height executed) const {
  const Height top = std::max(executed, locks.empty() ? Height{} : locks.rbegin()->first);
  for (Height height = std::max(terms_.start, top - limits::pipeline_depth) + 1; height <= executed;
       ++height) {
    if (!locks.contains(height)) return false;
  }
  return true;
}

std::optional<std::vector<Lock>> RollCall::outcome(View view, const BlockChain& executed,
                                                   const std::vector<Lock>& own) const {
  if (const auto earliest = earliest_view(); !earliest || view < *earliest) return std::nullopt;
  Locks locks = joined_with(own);
  std::size_t answered = 0;
  std::size_t sure = 0;
  for (const auto& [seat, member] : others_) {
    if (member.memory == Memory::lost) {
      answered += member.first ? 1 : 0;
    } else if (member.view == view && leads_to(executed, locks, member.executed)) {
      answered += member.first && *member.first < view ? 1 : 0;
      sure += member.first_sure && *member.first_sure < view ? 1 : 0;
    }
  }
  if (answered < others_.size() && sure < process_.cluster.blocking_set()) return std::nullopt;
  if (!covers_own(locks, executed.height)) return std::nullopt;

  std::vector<Lock> added;
  for (auto& entry : locks) {
    Lock& lock = entry.second;
    // No view change may show it yet. The replica is about to follow the others to that view.
    if (lock.view > view) return std::nullopt;
    const auto is_same = [&](const Lock& one) { return one.view == lock.view && one.block == lock.block; };
    if (std::ranges::none_of(own, is_same)) added.push_back(std::move(lock));
  }
  return added;
}

bool RollCall::shows_own_vote_after(const Reservation& latest) const {
  return std::ranges::any_of(joined_with({}), [&](const auto& entry) {
    const Lock& lock = entry.second;
    return Reservation{terms_.epoch, lock.view, lock.block.height} > latest &&
           std::ranges::count(lock.prepares, process_.seat(), &Endorsement::seat) > 0;
  });
}

RollCallReport RollCall::report(View view, const BlockChain& executed, const std::vector<Lock>& own) const {
  const Time now = process_.now();
  const Locks locks = joined_with(own);
  RollCallReport report{.waited = now - began_};
  std::size_t sure = 0;
  for (const auto& [seat, member] : others_) {
    if (member.heard_at < now - absent_after || (member.memory != Memory::lost && member.view != view)) {
      report.absent.push_back(seat);
      continue;
    }
    sure += member.first_sure ? 1 : 0;
    if (member.has_moved() && !leads_to(executed, locks, member.executed)) report.ahead.push_back(seat);
  }
  // They serve without this replica.
  if (sure >= process_.cluster.quorum()) return {.waited = report.waited};
  // It lacks only a change of view, and those that are present would bring one about if they needed its vote.
  const bool has_quorum = process_.cluster.seats() - report.absent.size() >= process_.cluster.quorum();
  if (has_quorum && sure >= process_.cluster.blocking_set() && view < earliest_view())
    return {.waited = report.waited};
  // Nobody need change view until enough have answered.
  if (!earliest_view())
    std::erase_if(report.absent, [&](Seat seat) { return others_.at(seat).heard_at >= now - absent_after; });
  if (report.absent.empty() && earliest_view() <= view && !covers_own(locks, executed.height))
    report.ahead.push_back(process_.seat());
  return report;
}

}  // namespace keelhold
