#include "ledger/ledger_reads.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

template <class T>
std::optional<T> only_if(bool condition, T value) {
  return condition ? std::optional(value) : std::nullopt;
}

MemberReading reading_of(const LedgerState& state, const MemberRow& member) {
  return {.member = member.id,
          .suspension = only_if(member.is_suspended(), member.suspension),
          .resumptions = member.resumptions,
          .sequence = member.sequence,
          .window = state.open_window(),
          .debt = member.debt,
          .limits = {only_if(member.has_cap, member.net_debit_cap), member.max_accounts, member.max_holds,
                     member.max_returns},
          .first_book = only_if(member.first_book != MemberRow::no_book, member.first_book)};
}

BalanceReading reading_of(const AccountRow& account) {
  return {account.balance, account.reserved, account.state, account.newest_entry};
}

std::optional<WindowState> state_of(const LedgerState& state, WindowNumber window) {
  if (window == 0 || window > state.open_window()) return std::nullopt;
  if (window == state.open_window()) return WindowState::open;
  return window <= state.counters().settled_windows ? WindowState::settled : WindowState::closed;
}

ReadResult answer(const LedgerState& state, MemberIndex asker, const ReadBalance& read) {
  if (!state.accounts().has(read.account)) return DeclinedRead{Verdict::invalid};
  const AccountRow account = state.accounts()[read.account];
  if (account.member != asker) return DeclinedRead{Verdict::forbidden};
  return reading_of(account);
}

ReadResult answer(const LedgerState& state, MemberIndex asker, const ReadMember& /*read*/) {
  return reading_of(state, state.members()[asker]);
}

ReadResult answer(const LedgerState& state, MemberIndex asker, const ReadBook& read) {
  if (read.book >= state.books().size()) return DeclinedRead{Verdict::invalid};
  if (!may_use_book(state, asker, read.book)) return DeclinedRead{Verdict::forbidden};
  const BookRow book = state.books()[read.book];
  return BookReading{book.last_id,    book.dropped_to,
                     book.format1,    state.counters().format1_ended,
                     book.admissions, state.counters().block_set_back_from};
}

ReadResult answer(const LedgerState& state, MemberIndex asker, const ReadWindow& read) {
  const auto stage = state_of(state, read.window);
  if (!stage) return DeclinedRead{Verdict::invalid};
  if (stage == WindowState::open) return WindowReading{.totals = state.members()[asker].totals};
  const WindowRow window = state.closed_windows()[read.window - 1];
  if (asker >= window.members) return DeclinedRead{Verdict::invalid};
  return WindowReading{.state = *stage, .entry = window.first_entry + asker};
}

std::optional<ListingRow> find_listing(const LedgerState& state, const ReadListing& read) {
  const ListingTable& directory = state.directory();
  if (read.by == ReadListing::By::routing) return directory.of_routing(read.number);
  if (read.by == ReadListing::By::place)
    return read.number < directory.size() ? std::optional(directory[read.number]) : std::nullopt;
  const auto member = state.index_of(read.number);
  return member ? directory.of_member(*member) : std::nullopt;
}

ReadResult answer(const LedgerState& state, MemberIndex /*asker*/, const ReadListing& read) {
  const auto row = find_listing(state, read);
  if (!row) return DeclinedRead{Verdict::invalid};
  return ListingReading{state.members()[row->member].id, listing_in(*row), row->former_key,
                        state.directory().changed_at()};
}

ReadResult rights_of(const LedgerState& state, GatewayId gateway) {
  const KeyIndex index = state.keys().of_gateway(gateway);
  const KeyRow key = index != no_key ? state.keys()[index] : KeyRow{};
  return RightsReading{{key.rights, only_if(key.has_limit, key.max_paid)}, key.paid};
}

}  // namespace

ReadResult answer_read(const LedgerState& state, GatewayId asker, const LedgerRead& read) {
  return std::visit(
      Overloaded{[&](const ReadRights& /*kind*/) { return rights_of(state, asker); },
                 [&](const auto& kind) { return answer(state, state.books()[asker].member, kind); }},
      read);
}

std::optional<MembersReport> report_on(const LedgerState& state, const ShowMembers& query) {
  MembersReport report;
  for (MemberIndex index = query.first_member;
       index < state.members().size() && report.members.size() < MembersReport::max_members; ++index) {
    const MemberRow& member = state.members()[index];
    const auto row = state.directory().of_member(index);
    report.members.push_back({reading_of(state, member), Sum{} += state.highest_debt(index, false),
                              member.accounts, member.holds, member.returns,
                              row ? std::optional(listing_in(*row)) : std::nullopt});
  }
  return report;
}

std::optional<BalancesReport> report_on(const LedgerState& state, const ShowBalances& query) {
  BalancesReport report;
  for (u64 index = query.first_account;
       index < state.accounts().size() && report.balances.size() < BalancesReport::max_balances; ++index)
    report.balances.push_back(reading_of(state.accounts().rows[index]));
  return report;
}

std::optional<WindowReport> report_on(const LedgerState& state, const ShowWindow& query) {
  const auto stage = state_of(state, query.window);
  if (!stage) return std::nullopt;
  if (stage != WindowState::open) {
    const WindowRow window = state.closed_windows()[query.window - 1];
    return WindowReport{.state = *stage, .members = window.members, .first_entry = window.first_entry};
  }
  WindowReport report{.members = static_cast<u32>(state.members().size())};
  for (MemberIndex index = query.first_member;
       index < report.members && report.totals.size() < WindowReport::max_totals; ++index) {
    report.totals.push_back({state.members()[index].id, state.members()[index].totals});
  }
  return report;
}

std::optional<MemberReading> report_on(const LedgerState& state, const ShowMember& query) {
  const MemberRow* member = state.find_member(query.member);
  if (member == nullptr) return std::nullopt;
  return reading_of(state, *member);
}

std::optional<GatewayReport> report_on(const LedgerState& state, const ShowGateway& query) {
  if (query.gateway >= state.books().size()) return std::nullopt;
  const BookRow book = state.books()[query.gateway];
  return GatewayReport{state.members()[book.member].id,
                       book.key,
                       book.revoked,
                       book.admissions,
                       book.last_stop,
                       query.gateway,
                       book.stopped};
}

std::optional<GatewayReport> report_on(const LedgerState& state, const FindKey& query) {
  const auto gateway = state.find_key(query);
  return gateway ? report_on(state, ShowGateway{*gateway}) : std::nullopt;
}

bool may_use_book(const LedgerState& state, MemberIndex member, BookId book) {
  if (book >= state.books().size()) return false;
  const BookRow row = state.books()[book];
  return row.member == member && !row.closed;
}

}  // namespace keelhold
