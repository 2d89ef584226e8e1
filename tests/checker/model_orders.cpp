// The model's rules for what the operators and their clerk do.

#include <algorithm>
#include <limits>
#include <sstream>
#include <utility>

#include "model.hpp"

namespace checker {

void Model::add_member(uint64_t id) {
  members_[id];
  joined_.push_back(id);
}

void Model::take_founding_keys(const std::vector<std::string>& keys) {
  open_with_gateways(keys.size());
  for (size_t gateway = 0; gateway < keys.size(); ++gateway) gateways_[gateway].key = keys[gateway];
}

void Model::delegate(const Entry& entry) {
  require(version_ >= 3, "it is ahead of the ledger's version");
  require(entry.detail("serial") == 0, "a delegation takes no serial");
  require(entry.detail("delegation") > delegation_,
          "its number is not above that of the delegation in force");
  require(entry.words.contains("officers") && entry.words.contains("clerk_key"), "it lacks its keys");
  std::set<std::string> keys{entry.words.at("clerk_key")};
  std::istringstream officers(entry.words.at("officers"));
  for (std::string key; std::getline(officers, key, '+');)
    require(keys.insert(key).second, "it names a key twice");
  const Wide count = std::ssize(keys) - 1;
  require(entry.detail("threshold") >= 1 && entry.detail("threshold") <= count && count <= 16,
          "its officers do not fit its threshold");
  delegation_ = entry.detail("delegation");
}

bool Model::order(const Entry& entry) {
  if (entry.type == Type::delegation) {
    delegate(entry);
    return true;
  }
  const bool is_stop = entry.detail("serial") == 0;
  require(is_stop ? entry.type == Type::suspension || entry.type == Type::revocation
                  : entry.detail("serial") == ++serial_,
          "it lacks the next serial");
  const auto gateway = static_cast<uint64_t>(entry.detail("gateway"));
  const uint64_t count = entry.transfer.amount;
  const auto found = members_.find(entry.member);
  Member* member = found != members_.end() ? &found->second : nullptr;
  require(version_ >= 3 || !(entry.type == Type::listing || entry.words.contains("rights") ||
                             entry.details.contains("expected_member")),
          "it is ahead of the ledger's version");
  switch (entry.type) {
    case Type::opening:
      if (member == nullptr || count < 1 || count > 65'536 || accounts_.size() + count > max_accounts)
        return false;
      open_accounts(entry);
      return true;
    case Type::funding:
      return is_of_expected_member(entry.transfer.credit, entry) && fund(entry.transfer);
    case Type::defunding:
      return is_of_expected_member(entry.transfer.debit, entry) && defund(entry.transfer);
    case Type::admission:
      return member != nullptr && admit(gateway, entry);
    case Type::revocation:
      require(!is_stop || gateway < gateways_.size(), "it stops nothing");
      if (gateway >= gateways_.size()) return false;
      gateways_[gateway].is_revoked = true;
      if (is_stop) stop(gateway, entry);
      if (version_ >= 4) make_holds_due(gateway);
      return true;
    case Type::member_added:
      if (member != nullptr || joined_.size() >= max_members) return false;
      add_member(entry.member);
      return true;
    case Type::limits:
      if (member == nullptr) return false;
      member->cap = entry.detail("net_debit_cap", member->cap);
      member->max_accounts = entry.detail("max_accounts", member->max_accounts);
      member->max_holds = entry.detail("max_holds", member->max_holds);
      member->max_returns = entry.detail("max_returns", member->max_returns);
      return true;
    case Type::suspension:
      if (member == nullptr) throw ImpossibleEntry("it stops nothing");
      require(!member->suspension || member->suspension == entry.related,
              "it does not renew the stop in force");
      member->suspension = entry.position;
      return true;
    case Type::resumption:
      if (member == nullptr || member->suspension != entry.related) return false;
      member->suspension.reset();
      return true;
    case Type::window_settled:
      return settle_window(entry.detail("window"));
    case Type::set_time:
      return entry.detail("not_before") >= 0;
    case Type::listing:
      return member != nullptr && list(*member, entry);
    case Type::version:
      if (entry.detail("version") != version_ + 1) return false;
      if (++version_ == 4) count_earlier_holds();
      return true;
    default:
      throw ImpossibleEntry("no order writes that type");
  }
}

bool Model::fund(const Transfer& transfer) {
  const auto& [gateway, id, debit, credit, amount] = transfer;
  if (!accounts_.has(credit) || accounts_[credit].state == AccountState::closed) return false;
  if (amount == 0 || money_ + amount > std::numeric_limits<int64_t>::max()) return false;
  accounts_[credit].balance += amount;
  owner(credit).totals.funded += amount;
  money_ += amount;
  return true;
}

bool Model::defund(const Transfer& transfer) {
  const auto& [gateway, id, debit, credit, amount] = transfer;
  if (!accounts_.has(debit) || amount == 0 || amount > accounts_[debit].balance - accounts_[debit].reserved)
    return false;
  accounts_[debit].balance -= amount;
  owner(debit).totals.defunded += amount;
  money_ -= amount;
  return true;
}

bool Model::admit(uint64_t gateway, const Entry& entry) {
  const uint64_t member = entry.member;
  const std::optional<uint64_t> stop = entry.related;
  if (stopped_keys_.contains(entry.public_key) && stop < stopped_keys_[entry.public_key]) return false;
  if (stop != (gateway < gateways_.size() ? gateways_[gateway].last_stop : std::nullopt)) return false;
  if (gateway == gateways_.size() && gateway < 1'000'000) gateways_.push_back({member});
  if (gateway >= gateways_.size() || gateways_[gateway].member != member) return false;
  const bool names_rights = entry.words.contains("rights");
  if (!names_rights && keys_.contains(gateways_[gateway].key) && !keys_.contains(entry.public_key))
    return false;
  gateways_[gateway].is_revoked = gateways_[gateway].is_stopped = false;
  gateways_[gateway].key = entry.public_key;
  if (names_rights) name_rights(entry);
  return true;
}

void Model::name_rights(const Entry& entry) {
  Key& key = keys_[entry.public_key];
  key.rights = entry.words.at("rights");
  key.max_paid = entry.detail("max_paid", -1);
  std::istringstream sharers(entry.words.contains("sharers") ? entry.words.at("sharers") : "");
  for (uint64_t other = 0; sharers >> other;) {
    require(other < gateways_.size() &&
                (gateways_[other].key.empty() || gateways_[other].key == entry.public_key),
            "a gateway that it names has another key");
    learn_key(other, entry.public_key);
  }
}

bool Model::list(Member& member, const Entry& entry) {
  const Wide routing = entry.detail("routing");
  const uint64_t inbox = entry.transfer.credit;
  Wide sum = 0;
  for (Wide rest = routing; rest > 0; rest /= 1000)
    sum += (rest / 100 % 10 * 3) + (rest / 10 % 10 * 7) + (rest % 10);
  if (routing == 0 || routing > 999'999'999 || sum % 10 != 0) return false;
  if (routes_.contains(routing) && routes_[routing] != entry.member) return false;
  if (!entry.has_remittance || entry.public_key.find_first_not_of('0') == std::string::npos) return false;
  if (!accounts_.has(inbox) || &owner(inbox) != &member || accounts_[inbox].state == AccountState::closed)
    return false;

  const Listing earlier = member.listing.value_or(Listing{});
  routes_.erase(earlier.routing);
  routes_[routing] = entry.member;
  member.listing = {routing, inbox, entry.detail("inbox_only") != 0, entry.public_key,
                    earlier.key == entry.public_key ? earlier.former_key : earlier.key};
  return true;
}

bool Model::is_of_expected_member(uint64_t account, const Entry& entry) const {
  return accounts_.has(account) &&
         entry.detail("expected_member", accounts_[account].member) == accounts_[account].member;
}

// The gateway has had it all along.
void Model::learn_key(uint64_t gateway, const std::string& key) {
  if (!std::exchange(gateways_[gateway].key, key).empty()) return;
  for (auto& [position, hold] : holds_) {
    if (hold.signer == gateway) hold.signing_key = key;
  }
}

void Model::make_holds_due(uint64_t revoked) {
  const Gateway& gateway = gateways_[revoked];
  for (auto& [position, hold] : holds_) {
    const bool has_signed =
        hold.signing_key == gateway.key && (!gateway.key.empty() || hold.signer == revoked);
    if (accounts_[hold.transfer.debit].member != gateway.member || (hold.signer && !has_signed)) continue;
    hold_ranks_.erase(hold.rank);
    std::get<1>(hold.rank) = std::min<Wide>(std::get<1>(hold.rank), time_);
    hold_ranks_.insert(hold.rank);
  }
}

// As if they had been placed in the open window.
void Model::count_earlier_holds() {
  for (auto& [position, hold] : holds_) {
    if (hold.key != nullptr && std::exchange(hold.window, open_window_) != open_window_)
      hold.key->paid += hold.transfer.amount;
  }
}

void Model::stop(uint64_t gateway, const Entry& entry) {
  Gateway& stopped = gateways_[gateway];
  const Wide named = entry.detail("along_with", gateway);
  require(stopped.key.empty() || stopped.key == entry.public_key, "its gateway has another key");
  require(named != gateway || !stopped.is_stopped || stopped.last_stop == entry.related,
          "it does not renew the stop in force");
  for (const Entry& earlier : stopped_along_) {
    require(earlier.detail("along_with") == named && earlier.public_key == entry.public_key &&
                earlier.related == entry.related && (named == gateway || earlier.detail("gateway") < gateway),
            "it does not fit its stop");
  }
  learn_key(gateway, entry.public_key);
  stopped.is_stopped = true;
  stopped.last_stop = stopped_keys_[entry.public_key] = entry.position;
  stopped_along_.push_back(entry);
  if (named != gateway) return;
  require(std::ranges::count(gateways_, entry.public_key, &Gateway::key) == std::ssize(stopped_along_),
          "it spares a gateway with the same key");
  stopped_along_.clear();
}

void Model::recover(const Entry& entry) {
  const Wide mark = entry.detail("date") / 5;
  const Wide next = accounts_.next();
  require(entry.position >= entry.detail("date"), "positions do not leap to its date");
  require(entry.detail("next_account") == (next < mark ? mark : next + mark),
          "accounts do not leap to its date");
  accounts_.leap_to(static_cast<uint64_t>(entry.detail("next_account")));
}

void Model::close_window(const Entry& entry) {
  require(open_window_ - settled_windows_ <= 32, "too many windows are unsettled");
  if (entry.type == Type::window_closed) {
    require(totals_written_ == joined_.size(), "a member has no totals");
    totals_written_ = 0;
    ++open_window_;
    for (auto& [name, key] : keys_) key.paid = 0;
    if (version_ >= 4) count_earlier_holds();
    return;
  }
  require(totals_written_ < joined_.size() && entry.member == joined_[totals_written_],
          "another member is next");
  ++totals_written_;
  Member& member = members_[entry.member];
  const Totals given{entry.detail("paid_count"), entry.detail("paid"),   entry.detail("received_count"),
                     entry.detail("received"),   entry.detail("funded"), entry.detail("defunded")};
  require(given == member.totals && entry.detail("net") == given.received - given.paid,
          "its totals are wrong");
  member.nets[open_window_] = entry.detail("net");
  member.totals = {};
}

bool Model::settle_window(Wide window) {
  if (window != Wide{settled_windows_} + 1 || window >= Wide{open_window_}) return false;
  ++settled_windows_;
  for (auto& [id, member] : members_) {
    member.debt += member.nets[settled_windows_];
    member.nets.erase(settled_windows_);
  }
  return true;
}

}  // namespace checker
