#include "ledger/judge.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Each call operator puts what was sent into the entry, and says whether the action is valid. Only then does
// it name a member, so no member's feed shows what the operators got wrong.
class ActionJudge {
 public:
  ActionJudge(const LedgerState& state, Entry& entry) : state_(state), entry_(entry) {}

  bool operator()(const OpenAccounts& action) {
    entry_.tail = tail::Opening{action.institution};
    entry_.amount = action.count;
    entry_.reference = action.reference;
    if (action.count == 0 || action.count > limits::accounts_per_order) return false;
    if (accounts() + action.count > limits::accounts || !is_member(action.institution)) return false;
    entry_.credit = state_.accounts().next();
    return concerns(action.institution);
  }

  bool operator()(const FundAccount& action) {
    entry_.tail = tail::Funding{};
    entry_.credit = action.account;
    if (!takes_amount(action) || action.amount > limits::money - state_.counters().money) return false;
    if (state_.accounts()[action.account].state == AccountState::closed) return false;
    entry_.first_is_payee = true;
    return concerns(state_.owner_of(action.account).id);
  }

  bool operator()(const DefundAccount& action) {
    entry_.tail = tail::Defunding{};
    entry_.debit = action.account;
    if (!takes_amount(action) || action.amount > state_.accounts()[action.account].available()) return false;
    return concerns(state_.owner_of(action.account).id);
  }

  bool operator()(const ReadmitGateway& action) { return (*this)(action.admission, action.stop); }

  bool operator()(const AdmitWithRights& action) {
    if (!(*this)(action.admission, action.stop, action.rights)) return false;
    std::vector<GatewayId>& sharers = std::get<tail::Admission>(entry_.tail).sharers;
    const auto& [gateway, institution, key] = action.admission;
    for (const GatewayId other : state_.holders_of(key)) {
      if (other != gateway && state_.books()[other].key == key &&
          sharers.size() < limits::sharers_per_admission)
        sharers.push_back(other);
    }
    return true;
  }

  bool operator()(const AdmitGateway& action, Position stop = no_position,
                  const std::optional<KeyRights>& rights = std::nullopt) {
    entry_.tail = tail::Admission{action.gateway, action.institution, action.key, rights};
    entry_.amount = stop + 1;  // 0 for none
    if (stop != (action.gateway < books() ? state_.books()[action.gateway].last_stop : no_position))
      return false;
    // It may have been signed before its key was stopped, under any number.
    if (const auto of_key = state_.last_stop_of(action.key);
        of_key && (stop == no_position || stop < *of_key))
      return false;
    // A routine change of key must not give a narrowed gateway every right.
    if (!rights && state_.keys().of_gateway(action.gateway) != no_key &&
        state_.keys().index_of(action.key) == no_key)
      return false;
    if (action.gateway > books() || action.gateway >= limits::gateways) return false;
    // A gateway may read its book, so it must never pass to another member.
    if (action.gateway < books() && member_of(action.gateway) != action.institution) return false;
    return is_member(action.institution) && concerns(action.institution);
  }

  bool operator()(const RevokeGateway& action) {
    entry_.tail = tail::Revocation{action.gateway};
    return action.gateway < books() && concerns(member_of(action.gateway));
  }

  bool operator()(const SetTime& action) {
    entry_.tail = tail::SetTime{action.not_before};
    return is_date(action.not_before);
  }

  bool operator()(const AddMember& action) {
    entry_.tail = tail::MemberAdded{action.member};
    return !is_member(action.member) && state_.members().size() < limits::members && concerns(action.member);
  }

  bool operator()(const SetLimits& action) {
    entry_.tail = tail::Limits{action.member, action.changes};
    return is_member(action.member) && concerns(action.member);
  }

  bool operator()(const ResumeMember& action) {
    entry_.tail = tail::Resumption{action.member, action.suspension};
    const MemberRow* member = state_.find_member(action.member);
    if (member == nullptr || member->suspension != action.suspension) return false;
    return concerns(action.member);
  }

  bool operator()(const SettleWindow& action) {
    entry_.tail = tail::WindowSettled{action.window};
    entry_.reference = action.reference;
    return action.window == state_.counters().settled_windows + 1 && action.window < state_.open_window();
  }

  // Whether this release can run that version must not matter: seats with different releases would disagree.
  bool operator()(const RaiseVersion& action) {
    entry_.tail = tail::Version{action.version};
    return action.version == state_.counters().version + 1;
  }

  bool operator()(const ListMember& action) {
    const Listing& listing = action.listing;
    entry_.tail = tail::Listed{action.member, listing};
    if (!is_routing_number(listing.routing) || listing.name.empty() || listing.envelope_key == PublicKey{})
      return false;
    if (!owns(action.member, listing.inbox) || state_.accounts()[listing.inbox].state == AccountState::closed)
      return false;
    const auto holder = state_.directory().of_routing(listing.routing);
    return (!holder || state_.members()[holder->member].id == action.member) && concerns(action.member);
  }

  bool operator()(const FundMember& action) {
    const AccountId account = std::visit([](const auto& order) { return order.account; }, action.order);
    if (std::visit(*this, action.order) && owns(action.member, account)) return true;
    entry_.first_member.reset();
    entry_.first_is_payee = false;
    entry_.tail = std::holds_alternative<FundAccount>(action.order) ? EntryTail(tail::Funding{action.member})
                                                                    : tail::Defunding{action.member};
    return false;
  }

 private:
  u64 accounts() const { return state_.accounts().size(); }
  u64 books() const { return state_.books().size(); }
  bool is_member(MemberId member) const { return state_.index_of(member).has_value(); }
  bool owns(MemberId member, AccountId account) const {
    return state_.accounts().has(account) && state_.owner_of(account).id == member;
  }
  MemberId member_of(GatewayId gateway) const { return state_.members()[state_.books()[gateway].member].id; }

  template <class Action>
  bool takes_amount(const Action& action) {
    entry_.amount = action.amount;
    entry_.reference = action.reference;
    return state_.accounts().has(action.account) && action.amount > 0;
  }

  bool concerns(MemberId member) {
    entry_.first_member = member;
    return true;
  }

  const LedgerState& state_;
  Entry& entry_;
};

}  // namespace

void judge(const LedgerState& state, const NumberedAction& action, Entry& entry) {
  entry.verdict = std::visit(ActionJudge(state, entry), action) ? Verdict::ok : Verdict::invalid;
}

}  // namespace keelhold
