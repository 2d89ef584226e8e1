#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "journal_reader.hpp"

namespace checker {

// The entry could not be there, whatever its outcome.
struct ImpossibleEntry : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// The rules of docs/auditor/entries.md, as simply as they can be said. Only the operators create or destroy
// money, so a cluster that agrees with this model has conserved it.
class Model {
 public:
  explicit Model(const Shape& shape);

  // Call these two before the replay. Only as much of an account's past is kept as some statement will need.
  void remember_newest(uint64_t account, uint64_t entries);
  void open_with_gateways(uint64_t count);
  // In hexadecimal, by gateway. Without them, an admission's word is taken for which of those share its key.
  void take_founding_keys(const std::vector<std::string>& keys);

  // Applies the entry as the rules decide it, and returns their outcome. May throw ImpossibleEntry.
  Outcome settle(const Entry& entry);
  void prefetch(uint64_t account) const {
    if (accounts_.has(account)) __builtin_prefetch(&accounts_[account]);
  }
  uint64_t gateways() const { return gateways_.size(); }
  Outcome read_outcome(uint64_t gateway, uint64_t account) const;
  uint64_t balance(uint64_t account) const { return accounts_[account].balance; }
  ListDigest statement(uint64_t account, uint64_t entries) const;

 private:
  static constexpr Wide default_quota = 10'000;
  static constexpr uint64_t max_members = 65'536;
  static constexpr uint64_t max_accounts = 1'000'000'000;

  struct alignas(32) Account {
    uint64_t balance = 0;
    uint64_t reserved = 0;
    uint32_t member = 0;
    AccountState state = AccountState::active;
    bool has_past = false;  // in `pasts_`
  };

  // By their numbers, which leap at a recovery.
  class Accounts {
    static auto& run_of(auto& self, uint64_t number) {
      auto run = self.runs_.rbegin();
      while (run->first > number) ++run;
      return *run;
    }
    static auto& at(auto& self, uint64_t number) {
      auto& [first, run] = run_of(self, number);
      return run[number - first];
    }

    std::vector<std::pair<uint64_t, std::vector<Account>>> runs_{{0, {}}};  // by the first number of each
    uint64_t size_ = 0;

   public:
    uint64_t size() const { return size_; }
    uint64_t next() const { return runs_.rbegin()->first + runs_.rbegin()->second.size(); }
    bool has(uint64_t number) const {
      return number - run_of(*this, number).first < run_of(*this, number).second.size();
    }
    Account& operator[](uint64_t number) { return at(*this, number); }
    const Account& operator[](uint64_t number) const { return at(*this, number); }
    void reserve(uint64_t count);
    void leap_to(uint64_t number) {
      if (number > runs_.back().first) runs_.push_back({number, {}});
    }
    void open(const Account& account) {
      runs_.back().second.push_back(account);
      ++size_;
    }
  };

  struct Gateway {
    uint64_t member = 0;
    bool is_revoked = false;
    std::optional<uint64_t> last_stop{};
    bool is_stopped = false;
    std::string key{};  // empty until an entry shows it
  };

  struct Returned {
    Wide deadline = 0;
    Wide sum = 0;
  };

  struct Totals {
    Wide paid_count = 0, paid = 0, received_count = 0, received = 0, funded = 0, defunded = 0;
    bool operator==(const Totals&) const = default;
  };

  struct Listing {
    Wide routing = 0;
    uint64_t inbox = 0;
    bool is_inbox_only = false;
    std::string key, former_key;
  };
  // One whose rights an order has named.
  struct Key {
    std::string rights;
    Wide max_paid = -1;  // none
    Wide paid = 0;
  };
  struct Member {
    std::optional<uint64_t> suspension;
    Wide cap = -1;  // none
    Wide max_accounts = default_quota, max_holds = default_quota, max_returns = default_quota;
    Wide accounts = 0, holds = 0, debt = 0;
    std::map<uint64_t, Returned> returns;  // by original
    Totals totals;
    std::map<uint64_t, Wide> nets;  // of unsettled windows
    std::optional<Listing> listing;
    std::map<uint64_t, Wide> offers;  // open, by the payee's member
  };

  // Holds fall due in this order.
  using HoldRank = std::tuple<uint64_t /*era*/, Wide /*expiry*/, uint64_t /*position*/>;

  struct Hold {
    Transfer transfer;
    HoldRank rank;
    bool is_offer = false;
    Key* key = nullptr;  // that was charged
    uint64_t window = 0;
    std::optional<uint64_t> signer;  // from version 4 on
    std::string signing_key;         // as in Gateway
  };

  struct Past {
    uint64_t needed = 0;
    std::vector<uint64_t> positions;
  };

  static void require(bool holds, const char* otherwise) {
    if (!holds) throw ImpossibleEntry(otherwise);
  }

  Member& owner(uint64_t account) { return members_[accounts_[account].member]; }
  bool crosses_members(const Transfer& transfer) const {
    return accounts_[transfer.debit].member != accounts_[transfer.credit].member;
  }

  void open_first_window();
  void follow_time(const Entry& entry);
  void carry_holds_over(Wide old_time, Wide new_time);
  bool passes_cap(const Member& caller, Wide amount, bool is_hold) const;
  bool is_due(const HoldRank& rank) const { return std::get<0>(rank) < era_ || std::get<1>(rank) <= time_; }
  void require_none_due() const;
  Outcome expire(const Entry& entry);
  Outcome call(const Entry& entry);
  Outcome linked_operation(const Entry& entry, Member& caller);
  Outcome operation(const Entry& entry, Member& caller);
  Outcome pay_or_hold(const Entry& entry, Member& caller);
  void require_right(const Entry& entry, const Member& caller) const;
  Outcome pay_by_route(const Entry& entry, Member& caller);
  Outcome answer(const Entry& entry, Member& caller);
  Outcome end_hold(const Entry& entry, Member& caller);
  Outcome pay_back(const Entry& entry, Member& caller);
  void drop_lapsed_returns(Member& member) const;
  Outcome judge_accounts(const Transfer& transfer, const Member& caller);
  Outcome judge_payment(const Entry& entry, const Member& caller, bool is_past_quota);
  bool is_debit_blocked(uint64_t account);
  Outcome judge_credit(uint64_t account);
  // With a `sign` of -1, each of these takes itself back.
  void post(const Entry& entry, int sign);
  void move(const Transfer& transfer, uint64_t position, int sign);
  void reserve(Hold hold, int sign, uint64_t paid = 0);
  void note(uint64_t account, uint64_t position, int sign);
  void open_accounts(const Entry& entry);

  // In model_orders.cpp. Those that return a bool say whether the order was valid.
  bool order(const Entry& entry);
  void delegate(const Entry& entry);
  bool fund(const Transfer& transfer);
  bool defund(const Transfer& transfer);
  bool admit(uint64_t gateway, const Entry& entry);
  void name_rights(const Entry& entry);
  bool list(Member& member, const Entry& entry);
  bool is_of_expected_member(uint64_t account, const Entry& entry) const;
  void learn_key(uint64_t gateway, const std::string& key);
  void make_holds_due(uint64_t revoked);
  void count_earlier_holds();
  void stop(uint64_t gateway, const Entry& entry);
  void recover(const Entry& entry);
  bool settle_window(Wide window);
  void close_window(const Entry& entry);
  void add_member(uint64_t id);

  Shape shape_;
  Accounts accounts_;
  std::vector<Gateway> gateways_;
  std::unordered_map<uint64_t, Member> members_;
  std::vector<uint64_t> joined_;  // the members, in that order
  boost::unordered_flat_map<uint64_t, Past> pasts_;
  std::map<uint64_t, Hold> holds_;
  std::set<HoldRank> hold_ranks_;
  std::map<std::string, uint64_t> stopped_keys_;
  std::map<std::string, Key> keys_;
  std::map<Wide, uint64_t> routes_;  // the member of each routing number
  std::vector<Entry> stopped_along_;  // by the stop command that is under way
  Wide money_;
  Wide serial_ = 0;
  Wide version_ = 2;
  Wide delegation_ = 0;

  int64_t time_ = 0;
  uint64_t era_ = 0;
  std::map<uint64_t, int64_t> set_backs_;  // the time that each entry left, by its position
  std::optional<uint64_t> expiries_;  // so far, while a block is known to have no other entry

  uint64_t open_window_ = 0;  // until an entry has one
  uint64_t settled_windows_ = 0;
  size_t totals_written_ = 0;  // while the open window is being closed

  // Of the call that is under way.
  Key* key_ = nullptr;  // null if it has every right
  uint64_t signer_ = 0;
  Wide next_index_ = 0;
  bool has_failed_ = false;  // it is atomic, and its first entry is a decline
  bool has_reason_ = false;
  std::vector<Entry> trials_;  // posted until the reason is met
};

}  // namespace checker
