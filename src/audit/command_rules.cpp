#include "audit/rules.hpp"
#include "protocol/limits.hpp"

namespace keelhold::replay {
namespace {

bool has_check_digit(RoutingNumber routing) {
  const std::string digits = fmt::format("{:09}", routing);
  int sum = 0;
  for (std::size_t place = 0; place < digits.size(); ++place)
    sum += (digits[place] - '0') * std::array{3, 7, 1}[place % 3];
  return routing != 0 && digits.size() == 9 && sum % 10 == 0;
}

class Command {
 public:
  Command(State& state, const Entry& given, Entry& right) : state_(state), given_(given), right_(right) {}

  Expected<> operator()(tail::Opening& opening) {
    copy_amount();
    right_.amount = static_cast<u32>(given_.amount);  // no order can name a larger count
    const u64 room = std::min<u64>(limits::accounts_per_order, limits::accounts - state_.accounts.size());
    if (!number(state_.has_member(opening.member) && right_.amount > 0 && right_.amount <= room)) return {};
    right_.first_member = opening.member;
    right_.credit = state_.accounts.next();
    state_.accounts.open(right_.amount, opening.member);
    return {};
  }

  Expected<> operator()(tail::Funding& funding) {
    copy_amount();
    const AccountId account = right_.credit = given_.credit;
    if (!number(state_.accounts.has(account) && state_.accounts[account].state != AccountState::closed &&
                right_.amount > 0 && right_.amount <= limits::money - state_.money &&
                is_of(funding.named_member, account)))
      return {};
    funding = {};
    right_.first_member = state_.accounts[account].member;
    right_.first_is_payee = true;
    state_.accounts[account].balance += right_.amount;
    state_.money += right_.amount;
    state_.totals.funded += right_.amount;
    state_.owner(account).window.funded += right_.amount;
    return {};
  }

  Expected<> operator()(tail::Defunding& defunding) {
    copy_amount();
    const AccountId account = right_.debit = given_.debit;
    if (!number(state_.accounts.has(account) && right_.amount > 0 &&
                right_.amount <= state_.accounts[account].available() &&
                is_of(defunding.named_member, account)))
      return {};
    defunding = {};
    right_.first_member = state_.accounts[account].member;
    state_.accounts[account].balance -= right_.amount;
    state_.money -= right_.amount;
    state_.totals.defunded += right_.amount;
    state_.owner(account).window.defunded += right_.amount;
    return {};
  }

  Expected<> operator()(tail::Admission& admission) {
    std::vector<Gateway>& gateways = state_.gateways;
    const bool is_new = admission.gateway == gateways.size() && gateways.size() < limits::gateways;
    const bool is_own =
        admission.gateway < gateways.size() && gateways[admission.gateway].member == admission.member;
    const auto stop = is_own ? gateways[admission.gateway].last_stop : std::nullopt;
    right_.amount = given_.amount;
    const bool names_last_stop = right_.amount == (stop ? *stop + 1 : 0);
    const bool is_older_than_stop = std::ranges::any_of(state_.stopped_keys, [&](const StoppedKey& stopped) {
      return stopped.key == admission.key && stopped.position >= right_.amount;
    });
    const bool widens = is_own && !admission.rights &&
                        state_.named_key(gateways[admission.gateway].key) != nullptr &&
                        state_.named_key(admission.key) == nullptr;
    admission.sharers.clear();
    if (!number(state_.has_member(admission.member) && (is_new || is_own) && names_last_stop &&
                !is_older_than_stop && !widens))
      return {};
    right_.first_member = admission.member;
    if (is_new) gateways.push_back({.member = admission.member});
    Gateway& gateway = gateways[admission.gateway];
    gateway.admitted = true;
    gateway.is_book_closed = gateway.is_stopped = false;
    gateway.key = admission.key;
    if (admission.rights) name_rights(admission, *admission.rights);
    return {};
  }

  Expected<> operator()(tail::Listed& listed) {
    const Listing& listing = listed.listing;
    const auto holder = state_.routes.find(listing.routing);
    if (!number(has_check_digit(listing.routing) &&
                (holder == state_.routes.end() || holder->second == listed.member) && !listing.name.empty() &&
                listing.envelope_key != PublicKey{} && state_.accounts.has(listing.inbox) &&
                is_of(listed.member, listing.inbox) &&
                state_.accounts[listing.inbox].state != AccountState::closed))
      return {};
    right_.first_member = listed.member;
    ListedMember& member =
        state_.listed.try_emplace(listed.member, ListedMember{listed.member, listing, listing.envelope_key})
            .first->second;
    if (member.listing.envelope_key != listing.envelope_key) member.former_key = member.listing.envelope_key;
    state_.routes.erase(member.listing.routing);
    state_.routes[listing.routing] = listed.member;
    member.listing = listing;
    return {};
  }

  Expected<> operator()(tail::Revocation& revocation) {
    const bool is_known = revocation.gateway < state_.gateways.size();
    if (given_.first.id == 0) {
      KEELHOLD_TRY(stop(is_known));
      KEELHOLD_TRY(stop_gateway(revocation));
    } else {
      revocation = {revocation.gateway};
      if (!number(is_known)) return {};
    }
    right_.first_member = state_.gateways[revocation.gateway].member;
    state_.gateways[revocation.gateway].admitted = false;
    if (state_.version >= 4) end_holds_of(revocation.gateway);
    return {};
  }

  Expected<> operator()(tail::MemberAdded& added) {
    if (!number(!state_.has_member(added.member) && state_.members.size() < limits::members)) return {};
    right_.first_member = added.member;
    state_.add_member(added.member);
    return {};
  }

  Expected<> operator()(tail::Limits& set) {
    if (!number(state_.has_member(set.member))) return {};
    right_.first_member = set.member;
    MemberLimits& limits = state_.member(set.member).limits;
    limits = {set.changes.net_debit_cap.value_or(limits.net_debit_cap),
              set.changes.max_accounts.value_or(limits.max_accounts),
              set.changes.max_holds.value_or(limits.max_holds),
              set.changes.max_returns.value_or(limits.max_returns)};
    return {};
  }

  Expected<> operator()(tail::Suspension& suspension) {
    KEELHOLD_TRY(stop(state_.has_member(suspension.member)));
    KEELHOLD_TRY(check_renews(state_.member(suspension.member).suspension));
    right_.first_member = suspension.member;
    state_.member(suspension.member).suspension = state_.position;
    return {};
  }

  Expected<> operator()(tail::Resumption& resumption) {
    if (!number(state_.has_member(resumption.member) &&
                state_.member(resumption.member).suspension.value_or(no_position) == resumption.suspension))
      return {};
    right_.first_member = resumption.member;
    state_.member(resumption.member).suspension.reset();
    return {};
  }

  Expected<> operator()(tail::Window& window) {
    if (state_.window_entries == state_.members.size()) return failure("every member has its totals already");
    Member& member = state_.members[state_.window_entries++];
    right_.first_member = member.id;
    if (state_.version >= 4) right_.amount = state_.version;
    window = {state_.open_window, std::exchange(member.window, {})};
    member.unsettled.push_back(window);
    return {};
  }

  Expected<> operator()(tail::WindowClosed& closed) {
    if (std::exchange(state_.window_entries, 0) != state_.members.size())
      return failure("a member's totals are missing before it");
    closed.window = state_.open_window++;
    for (auto& [key, named] : state_.named_keys) named.paid = {};
    if (state_.version >= 4) count_old_holds();
    if (closed.window - state_.settled_windows > limits::unsettled_windows)
      return failure("too many windows are unsettled");
    return {};
  }

  Expected<> operator()(tail::WindowSettled& settled) {
    right_.reference = given_.reference;
    if (!number(settled.window == state_.settled_windows + 1 && settled.window < state_.open_window))
      return {};
    ++state_.settled_windows;
    for (Member& member : state_.members) {
      if (member.unsettled.empty() || member.unsettled.front().window != settled.window) continue;
      member.debt += member.unsettled.front().totals.net();
      member.unsettled.erase(member.unsettled.begin());
    }
    return {};
  }

  Expected<> operator()(tail::SetTime& set) {
    if (!number(is_date(set.not_before))) return {};
    if (right_.time < set.not_before) return failure("its time is earlier than the operators allowed");
    right_.amount = given_.amount;
    const Time left{Duration(right_.amount)};
    if (!is_date(left) || (state_.seed && left < state_.time))
      return failure("the time that it left is impossible");
    for (Hold hold : state_.holds.all()) {
      if (state_.version < 3 || hold.era < state_.era || hold.expires_at <= left) continue;
      state_.holds.erase(hold);
      ++hold.era;
      hold.expires_at += right_.time - left;
      state_.holds.insert(hold);
    }
    ++state_.era;
    if (!state_.seed || right_.time >= state_.time) return {};
    if (state_.version >= 4) {
      state_.set_backs.push_back({state_.position, state_.time});
    } else {
      state_.set_back_at = state_.position;
      state_.set_back_from = std::max(state_.set_back_from, state_.time);
    }
    return {};
  }

  Expected<> operator()(tail::Version& raised) {
    if (!number(raised.version == state_.version + 1)) return {};
    state_.version = raised.version;
    if (raised.version == 4) count_old_holds();
    if (raised.version <= 4) return {};
    return failure("it raises the ledger to version {}, which takes a later release to audit",
                   raised.version);
  }

  Expected<> operator()(tail::Delegated& delegated) {
    const auto& [number, officers, threshold, clerk] = delegated.delegation;
    if (number <= state_.delegation.number)
      return failure("delegation {} is not above {}, which is in force", number, state_.delegation.number);
    const std::set<PublicKey> distinct(officers.begin(), officers.end());
    if (distinct.size() < officers.size() || distinct.contains(clerk)) return failure("it names a key twice");
    if (threshold == 0 || threshold > officers.size() || officers.size() > Delegation::max_officers)
      return failure("it cannot have {} officers and a threshold of {}", officers.size(), threshold);
    state_.delegation = delegated.delegation;
    return {};
  }

  Expected<> operator()(tail::VoidIds& /*voided*/) {
    if (given_.first.book >= state_.gateways.size()) return failure("there is no book {}", given_.first.book);
    Gateway& book = state_.gateways[given_.first.book];
    if (!state_.recovery_date) return failure("no recovery has made ids leap");
    right_.first_member = book.member;
    right_.first = {.book = given_.first.book, .id = book.lowest_undecided};
    right_.amount =
        leap_target(book.lowest_undecided, entry_mark(*state_.recovery_date)) - book.lowest_undecided;
    book.lowest_undecided += right_.amount;
    ++state_.totals.void_runs;
    return {};
  }

  Expected<> operator()(tail::Recovery& recovery) {
    if (!is_date(recovery.date)) return failure("its date is impossible");
    state_.recovery_date = recovery.date;
    right_.amount = state_.position = leap_target(state_.position, entry_mark(recovery.date));
    right_.credit = leap_target(state_.accounts.next(), account_mark(recovery.date));
    state_.positions.leaps.push_back({state_.entries, right_.amount});
    state_.accounts.numbers.leaps.push_back({state_.accounts.size(), right_.credit});
    return {};
  }

  Expected<> operator()(auto& /*other*/) { return failure("only a call writes that type of entry"); }

 private:
  void copy_amount() {
    right_.amount = given_.amount;
    right_.reference = given_.reference;
  }

  bool is_of(std::optional<MemberId> member, AccountId account) const {
    return !member || state_.accounts[account].member == member;
  }

  // A hold from before version 4 may be any key's. A founding key that is not known is its gateway's alone.
  void end_holds_of(GatewayId number) {
    const Gateway& revoked = state_.gateways[number];
    for (Hold hold : state_.holds.all()) {
      const auto signer = state_.hold_signers.find(hold.position);
      const bool is_anothers =
          signer != state_.hold_signers.end() &&
          (signer->second.key != revoked.key || (!revoked.key && signer->second.gateway != number));
      if (state_.accounts[hold.debit].member != revoked.member || is_anothers) continue;
      state_.holds.erase(hold);
      hold.expires_at = std::min(hold.expires_at, right_.time);
      state_.holds.insert(hold);
    }
  }

  void count_old_holds() {
    for (const auto& [position, terms] : state_.hold_terms) {
      NamedKey* key = state_.named_key(terms.charged_key);
      if (key != nullptr && terms.window != state_.open_window)
        key->paid += state_.holds.find(position).value().amount;
    }
  }

  void name_rights(tail::Admission& admission, const KeyRights& rights) {
    const std::vector<Gateway>& gateways = state_.gateways;
    for (GatewayId other = 0; other < gateways.size(); ++other) {
      if (other != admission.gateway && gateways[other].key == admission.key &&
          admission.sharers.size() < limits::sharers_per_admission)
        admission.sharers.push_back(other);
    }
    NamedKey& named = state_.named_keys[admission.key];
    named = {admission.key, rights, named.paid};
  }

  // Spends the next serial, whether or not the command is valid. True if it is.
  bool number(bool is_valid) {
    right_.first.id = ++state_.totals.operator_orders;
    right_.verdict = is_valid ? Verdict::ok : Verdict::invalid;
    return is_valid;
  }

  Expected<> stop(bool is_known) {
    if (!is_known) return failure("it stops what is unknown");
    ++state_.totals.stop_orders;
    right_.amount = given_.amount;
    return {};
  }

  Expected<> check_renews(std::optional<Position> in_force) const {
    if (!in_force || right_.amount == *in_force + 1) return {};
    return failure("it does not renew the stop at position {}, which is in force", *in_force);
  }

  // A command stops the other gateways that have the key, lowest first, and then the one that it names.
  Expected<> stop_gateway(const tail::Revocation& revocation) {
    const auto& [number, key, along_with] = revocation;
    Gateway& gateway = state_.gateways[number];
    if (gateway.key.value_or(key) != key) return failure("gateway {} has another key", number);
    const auto open = std::exchange(state_.stop, std::nullopt);
    const bool goes_on =
        !open || (open->last.along_with == along_with.value_or(number) && open->last.key == key &&
                  open->renews == right_.amount && (!along_with || open->last.gateway < number));
    if (!goes_on || along_with == number) return failure("it does not fit its stop command");
    if (!along_with && gateway.is_stopped) KEELHOLD_TRY(check_renews(gateway.last_stop));
    for (auto& [position, signer] : state_.hold_signers) {
      if (!gateway.key && signer.gateway == number) signer.key = key;
    }
    gateway.key = key;
    gateway.last_stop = state_.position;
    gateway.is_stopped = true;
    state_.stopped_keys.push_back({key, state_.position});
    const Position began = open ? open->began : state_.position;
    if (along_with) {
      state_.stop = OpenStop{began, right_.amount, revocation};
      return {};
    }
    const auto is_spared = [&](const Gateway& other) {
      return other.key == revocation.key && other.last_stop < began;
    };
    if (std::ranges::any_of(state_.gateways, is_spared))
      return failure("it spares a gateway that has the same key");
    return {};
  }

  State& state_;
  const Entry& given_;
  Entry& right_;
};

}  // namespace

Expected<> follow_command(State& state, const Entry& given, Entry& right) {
  return std::visit(Command(state, given, right), right.tail);
}

}  // namespace keelhold::replay
