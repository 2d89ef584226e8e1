#include "sim/house_record.hpp"

#include "audit/any_entry.hpp"

namespace keelhold::sim {
namespace {

using Journal = std::span<const Entry>;

// As much of the ledger as decides stop orders and windows. The totals are summed from the payments.
class House {
 public:
  House(const Opening& opening, Journal journal) {
    for (MemberId member = 0; member < opening.institutions; ++member) add(member);
    gateways_.resize(opening.gateways);
    for (const Entry& entry : journal) {
      if (entry.verdict == Verdict::ok) follow(entry);
    }
  }

  Disposition answer_to(const StopAction& action) const {
    if (const auto* suspend = std::get_if<SuspendMember>(&action)) {
      const auto member = members_.find(suspend->member);
      return member != members_.end() ? member->second.answer_to(suspend->resumptions) : Disposition::invalid;
    }
    const auto& [gateway, admissions, renews] = std::get<StopGateway>(action);
    return gateway < gateways_.size() ? gateways_[gateway].answer_to(admissions) : Disposition::invalid;
  }

  Disposition answer_to(const StopAction& action, const Delegation& under) const {
    return under.number < delegation_ ? Disposition::not_admitted : answer_to(action);
  }

  // The entry stops another gateway that has the key of the one that the action names.
  bool shares_key(const Entry& entry, const StopAction& action) const {
    const auto* named = std::get_if<StopGateway>(&action);
    const auto* other = std::get_if<tail::Revocation>(&entry.tail);
    return named != nullptr && other != nullptr && keys_.contains(named->gateway) &&
           keys_.contains(other->gateway) && keys_.at(named->gateway) == keys_.at(other->gateway);
  }

  Disposition answer_to_closing(WindowNumber window) const {
    if (window < windows_.size()) return window == 0 ? Disposition::invalid : Disposition::already;
    const bool is_due = window == windows_.size() && window - settled_ <= limits::unsettled_windows;
    return is_due ? Disposition::executed : Disposition::too_early;
  }

  bool shows(WindowNumber window, const std::optional<WindowStatement>& statement) const {
    if (window == 0 || window > windows_.size()) return !statement;
    WindowState state = window <= settled_ ? WindowState::settled : WindowState::closed;
    if (window == windows_.size()) state = WindowState::open;
    return statement && statement->state == state && statement->members == windows_[window - 1];
  }

 private:
  struct Target {
    bool is_stopped = false;
    u64 let_in = 0;  // what a stop order must name

    Disposition answer_to(u64 named) const {
      if (is_stopped) return Disposition::already;
      return named == let_in ? Disposition::executed : Disposition::undone;
    }
  };

  void add(MemberId member) {
    members_[member];
    windows_.back().push_back({member});
  }

  WindowTotals& totals_of(std::optional<MemberId> member) {
    return std::ranges::find_if(windows_.back(),
                                [&](const MemberTotals& one) { return one.member == member; })
        ->totals;
  }

  void follow(const Entry& entry) {
    const auto let_in = [](Target& target, u64 step) { target = {false, target.let_in + step}; };
    const EntryTail* tail = &entry.tail;
    if (const auto* added = std::get_if<tail::MemberAdded>(tail)) add(added->member);
    if (const auto* stop = std::get_if<tail::Suspension>(tail)) members_.at(stop->member).is_stopped = true;
    if (const auto* stop = std::get_if<tail::Revocation>(tail); stop != nullptr && serial_of(entry) == 0)
      gateways_.at(stop->gateway).is_stopped = true;
    if (const auto* resumed = std::get_if<tail::Resumption>(tail)) let_in(members_.at(resumed->member), 1);
    if (const auto* admitted = std::get_if<tail::Admission>(tail)) {
      if (admitted->gateway == gateways_.size()) gateways_.emplace_back();
      keys_[admitted->gateway] = admitted->key;
      let_in(gateways_.at(admitted->gateway), 1 + entry.time.time_since_epoch().count());
    }
    if (const auto* delegated = std::get_if<tail::Delegated>(tail))
      delegation_ = delegated->delegation.number;
    if (entry.type() == EntryType::window_settled) ++settled_;
    if (entry.type() == EntryType::window_closed) {
      windows_.push_back(windows_.back());
      for (MemberTotals& member : windows_.back()) member.totals = {};
    }
    if (entry.moves_money()) count(entry);
  }

  void count(const Entry& entry) {
    if (entry.type() == EntryType::funding) totals_of(entry.first_member).funded += entry.amount;
    if (entry.type() == EntryType::defunding) totals_of(entry.first_member).defunded += entry.amount;
    if (!entry.second_member || entry.second_member == entry.first_member) return;
    WindowTotals& payer = totals_of(entry.first_is_payee ? entry.second_member : entry.first_member);
    ++payer.paid_count;
    payer.paid += entry.amount;
    WindowTotals& payee = totals_of(entry.first_is_payee ? entry.first_member : entry.second_member);
    ++payee.received_count;
    payee.received += entry.amount;
  }

  std::map<MemberId, Target> members_;
  std::vector<Target> gateways_;
  std::map<GatewayId, PublicKey> keys_;
  std::vector<std::vector<MemberTotals>> windows_{1};  // the last is open
  WindowNumber settled_ = 0;
  u64 delegation_ = 0;
};

bool is_entry_of(const Entry& entry, const StopAction& action) {
  const auto* suspend = std::get_if<SuspendMember>(&action);
  if (serial_of(entry) != 0) return false;
  if (suspend != nullptr) return entry.tail == EntryTail{tail::Suspension{suspend->member}};
  const auto* revoked = std::get_if<tail::Revocation>(&entry.tail);
  return revoked != nullptr && revoked->gateway == std::get<StopGateway>(action).gateway;
}

bool is_fresh(const OperatorResult& result, u64 size_before, Journal journal) {
  return result.position >= size_before &&
         result.position + (result.disposition == Disposition::executed ? 1 : 0) <= journal.size();
}

// A stop order that was used up, or a closing that was refused, must never take effect later.
Expected<> check_causes(const Opening& opening, const HouseRecord& record, Journal journal) {
  for (Position position = 0; position < journal.size(); ++position) {
    const Entry& entry = journal[position];
    const auto stops = [&](const StopAction& action) {
      const House house(opening, journal.first(position));
      return (is_entry_of(entry, action) || house.shares_key(entry, action)) &&
             house.answer_to(action) == Disposition::executed;
    };
    const bool is_stop = serial_of(entry) == 0 &&
                         (entry.type() == EntryType::suspension || entry.type() == EntryType::revocation);
    if (is_stop && std::ranges::none_of(record.signed_stops, stops))
      return failure("entry {} is a stop for which no signed order was good", position);
    const auto closes = [&](const SeenClosing& seen) {
      return entry.tail == EntryTail{tail::WindowClosed{seen.window}} &&
             (!seen.result || seen.result->disposition != Disposition::too_early) &&
             seen.size_before <= position;
    };
    if (entry.type() == EntryType::window_closed && std::ranges::none_of(record.closings, closes))
      return failure("entry {} closes a window that the clerk did not", position);
  }
  return {};
}

}  // namespace

Expected<> check_house_record(const Opening& opening, const HouseRecord& record, Journal journal) {
  KEELHOLD_TRY(check_causes(opening, record, journal));
  const auto at = [&](Position position) { return House(opening, journal.first(position)); };
  for (const auto& [action, size_before, result, under] : record.stops) {
    if (!is_fresh(result, size_before, journal) ||
        result.disposition != at(result.position).answer_to(action, under) ||
        (result.disposition == Disposition::executed && !is_entry_of(journal[result.position], action)))
      return failure("the operators were told something false about a stop order at {}", result.position);
  }
  for (const auto& [window, size_before, result] : record.closings) {
    if (!result) continue;
    if (!is_fresh(*result, size_before, journal) ||
        result->disposition != at(result->position).answer_to_closing(window) ||
        (result->disposition == Disposition::executed &&
         journal[result->position].type() != EntryType::window_closed))
      return failure("the clerk was told something false about closing window {}", window);
  }
  for (const auto& [window, size_before, position, statement] : record.windows) {
    if (position < size_before || position > journal.size() || !at(position).shows(window, statement))
      return failure("the clerk was shown window {} wrongly at {}", window, position);
  }
  return {};
}

}  // namespace keelhold::sim
