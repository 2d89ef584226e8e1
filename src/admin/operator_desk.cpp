#include "admin/operator_desk.hpp"

#include "admin/roster_poll.hpp"
#include "audit/any_entry.hpp"
#include "audit/slices.hpp"
#include "protocol/recorded_action.hpp"

namespace keelhold {
namespace {

constexpr Duration roster_poll_timeout = 2s;
// The order is in force by then, so this delays only its report.
constexpr Duration max_wait_for_copies = 2s;
// Asks for a window's state without any totals.
constexpr u32 beyond_all_members = limits::members;

// Admissions that differ only in the stop that they name do the same. So do fundings that differ only in
// naming the member, which an `ok` entry does not record.
Bytes effect_of(const NumberedAction& action) {
  if (const auto* named = std::get_if<FundMember>(&action))
    return std::visit([](const auto& order) { return encode(NumberedAction(order)); }, named->order);
  if (const auto* narrowed = std::get_if<AdmitWithRights>(&action))
    return encode(NumberedAction(AdmitWithRights{narrowed->admission, no_position, narrowed->rights}));
  const AdmitGateway* admission = admission_in(action);
  return encode(admission != nullptr ? *admission : action);
}

bool records(const Entry& entry, const NumberedCommand& command) {
  const auto action = recorded_action(entry);
  const auto ordered = decode<NumberedAction>(command.action);
  return action && ordered && effect_of(*action) == effect_of(*ordered);
}

std::optional<GatewayId> gateway_set_by(const Entry& entry) {
  if (entry.verdict != Verdict::ok) return std::nullopt;
  if (const auto* admission = std::get_if<tail::Admission>(&entry.tail)) return admission->gateway;
  if (const auto* revocation = std::get_if<tail::Revocation>(&entry.tail)) return revocation->gateway;
  return std::nullopt;
}

// Null unless the entry names a key's rights.
const tail::Admission* narrowing_in(const Entry& entry) {
  const auto* admission = std::get_if<tail::Admission>(&entry.tail);
  return entry.verdict == Verdict::ok && admission != nullptr && admission->rights ? admission : nullptr;
}

// Of an entry that admits or revokes a gateway. Nothing if it revokes it.
std::optional<PublicKey> key_left_by(const Entry& entry) {
  const auto* admission = std::get_if<tail::Admission>(&entry.tail);
  return admission != nullptr ? std::optional(admission->key) : std::nullopt;
}

const OperatorResult& result_in(const Answer& answer) {
  return std::get<OperatorResult>(answer.result.body);
}

template <class Report>
std::optional<Report> report_in(const Answer& answer) {
  const auto* report = std::get_if<Report>(&result_in(answer).report);
  return report != nullptr ? std::optional(*report) : std::nullopt;
}

bool sets_member_status(const Entry& entry) {
  const auto* resumption = std::get_if<tail::Resumption>(&entry.tail);
  const bool lifts = resumption != nullptr && resumption->suspension != no_position;
  return entry.verdict == Verdict::ok && (lifts || entry.type() == EntryType::suspension);
}

}  // namespace

Error wrong_signers(const Delegation& under, const Delegation& in_force) {
  if (under.number > in_force.number)
    return {fmt::format("it is signed under delegation {}, which is not in force: submit that first",
                        under.number)};
  return {fmt::format(
      "delegation {} is in force, and has made every order of earlier signers void: propose it again",
      in_force.number)};
}

OperatorDesk::OperatorDesk(const Cluster& cluster, ToolShell& shell, const SigningKey& clerk,
                           Duration patience)
    : cluster_(cluster),
      shell_(shell),
      key_(clerk),
      patience_(patience),
      trust_(cluster),
      links_(shell.links_for(clerk)),
      router_(trust_, shell.runtime(), *links_, key_),
      copies_(router_, trust_, shell.runtime()) {
  links_->attach(copies_);
}

Expected<u64> OperatorDesk::next_serial() {
  const auto answer = send(with_nonce(ledger_read({})));
  KEELHOLD_TRY(answer);
  if (!delegation_) delegation_.emplace();
  return result_in(*answer).next_serial;
}

Request OperatorDesk::sign_as_clerk(const ClerkAction& action) {
  return keelhold::sign_as_clerk(cluster_, delegation_.value_or(Delegation{}), key_,
                                 draw_nonce(shell_.runtime()), action);
}

// A refusal tells of the delegation in force.
Expected<Answer> OperatorDesk::send_as_clerk(const ClerkAction& action) {
  const auto is_staff = [&] {
    return is_operator(cluster_, delegation_.value_or(Delegation{}), key_.public_key());
  };
  if (!is_staff()) KEELHOLD_TRY(next_serial());
  while (is_staff()) {
    auto answer = send(sign_as_clerk(action));
    KEELHOLD_TRY(answer);
    if (result_in(*answer).disposition == Disposition::not_admitted) continue;
    if (!delegation_) delegation_.emplace();
    read_at_ = result_in(*answer).position;
    return answer;
  }
  return failure("this key is neither the clerk's nor an officer's any more");
}

template <class Report>
Expected<std::optional<Report>> OperatorDesk::read(const ClerkAction& query) {
  return send_as_clerk(query).map(report_in<Report>);
}

Expected<std::optional<MemberReading>> OperatorDesk::member(MemberId member) {
  return read<MemberReading>(ShowMember{member});
}

Expected<std::optional<GatewayReport>> OperatorDesk::gateway(GatewayId gateway) {
  return read<GatewayReport>(ShowGateway{gateway});
}

Expected<std::optional<GatewayReport>> OperatorDesk::find_key(const FindKey& query) {
  return read<GatewayReport>(query);
}

Expected<std::optional<std::vector<MemberFigures>>> OperatorDesk::members() {
  std::vector<MemberFigures> all;
  for (;;) {
    const auto read_part = read<MembersReport>(ShowMembers{static_cast<u32>(all.size())});
    KEELHOLD_TRY(read_part);
    const std::optional<MembersReport>& part = *read_part;
    if (!part) return std::nullopt;
    all.insert(all.end(), part->members.begin(), part->members.end());
    if (part->members.size() < MembersReport::max_members) return all;
  }
}

Expected<std::optional<WindowStatement>> OperatorDesk::window(WindowNumber window) {
  std::vector<MemberTotals> members;
  for (;;) {
    const auto answer = send_as_clerk(ShowWindow{window, static_cast<u32>(members.size())});
    KEELHOLD_TRY(answer);
    const auto report = report_in<WindowReport>(*answer);
    if (!report) return std::nullopt;
    if (report->state != WindowState::open) {
      auto totals = read_totals(*report, answer->attested->header);
      KEELHOLD_TRY(totals);
      return WindowStatement{report->state, std::move(*totals), report->first_entry + report->members};
    }
    members.insert(members.end(), report->totals.begin(), report->totals.end());
    if (members.size() >= report->members) return WindowStatement{WindowState::open, std::move(members)};
  }
}

Expected<std::optional<Position>> OperatorDesk::closing_of(WindowNumber window) {
  const auto read_report = read<WindowReport>(ShowWindow{window, beyond_all_members});
  KEELHOLD_TRY(read_report);
  const std::optional<WindowReport>& report = *read_report;
  if (!report || report->state == WindowState::open) return std::nullopt;
  return report->first_entry + report->members;
}

Expected<std::optional<KeyRights>> OperatorDesk::rights_named_for(const PublicKey& key, u64 max_entries) {
  // No key has any under version 2, which also lacks this read.
  const auto answer = send_as_clerk(ShowMembers{beyond_all_members});
  KEELHOLD_TRY(answer);
  if (!report_in<MembersReport>(*answer)) return std::nullopt;
  const BlockHeader header = answer->attested->header;
  const u64 width = slice_entries(cluster_);
  for (Position end = header.journal_size; end > 0 && header.journal_size - end < max_entries;) {
    end = (end - 1) / width * width;
    const auto entries = read_slice(end, header);
    KEELHOLD_TRY(entries);
    for (auto entry = entries->rbegin(); entry != entries->rend(); ++entry) {
      if (const auto* named = narrowing_in(*entry); named != nullptr && named->key == key) return named->rights;
    }
  }
  return std::nullopt;
}

Expected<std::vector<MemberTotals>> OperatorDesk::read_totals(const WindowReport& closed,
                                                              const BlockHeader& header) {
  const u64 width = slice_entries(cluster_);
  std::vector<MemberTotals> members;
  std::vector<Entry> slice;
  const u64 first = cluster_.positions().index_of(closed.first_entry).value_or(header.journal_size);
  for (Position position = first; members.size() < closed.members; ++position) {
    if (position >= header.journal_size) return failure("the window's totals are beyond the journal's end");
    if (slice.empty() || position % width == 0) {
      auto entries = read_slice(position / width * width, header);
      KEELHOLD_TRY(entries);
      slice = std::move(*entries);
    }
    const Entry& entry = slice[position % width];
    const auto* window = std::get_if<tail::Window>(&entry.tail);
    if (window == nullptr || !entry.first_member) return failure("entry {} has no member's totals", position);
    members.push_back({*entry.first_member, window->totals});
  }
  return members;
}

Expected<OperatorResult> OperatorDesk::carry_out(Request request) {
  const u64 sent_before = router_.counts().operations_sent;
  const u64 operations = operation_count(request);
  copies_.watch(request_digest(request));
  const auto first = send(std::move(request));
  KEELHOLD_TRY(first);
  const auto has_heard_enough = [&] {
    return copies_.executed() ||
           copies_.answers() * operations >= router_.counts().operations_sent - sent_before;
  };
  if (result_in(*first).disposition == Disposition::already && !has_heard_enough())
    shell_.run_until([this] { return router_.poll(); }, has_heard_enough, max_wait_for_copies);
  return copies_.executed().value_or(result_in(*first));
}

// A door could keep a closing that came too early, and send it in once it would work. So none is signed until
// reads have shown that it works now. After that it can only work, or find the window closed.
Expected<OperatorResult> OperatorDesk::close_window(WindowNumber window) {
  const auto state_of = [&](WindowNumber number) {
    return read<WindowReport>(ShowWindow{number, beyond_all_members});
  };
  const auto unsent = [&](Disposition reason) {
    return OperatorResult{.disposition = reason, .position = read_at_};
  };
  const auto own = state_of(window);
  KEELHOLD_TRY(own);
  if (!*own) return unsent(window == 0 ? Disposition::invalid : Disposition::too_early);
  if ((*own)->state != WindowState::open) return unsent(Disposition::already);
  if (window > limits::unsettled_windows) {
    const auto oldest = state_of(window - limits::unsettled_windows);
    KEELHOLD_TRY(oldest);
    if (!*oldest || (*oldest)->state != WindowState::settled) return unsent(Disposition::too_early);
  }
  auto result = carry_out(sign_as_clerk(CloseWindow{window}));
  // A delegation has come in between.
  return result && result->disposition == Disposition::not_admitted ? close_window(window) : result;
}

Expected<Roster> OperatorDesk::roster() {
  std::optional<BlockHeader> shown;
  router_.fetch_header([&](const AttestedHeader& attested) { shown = attested.header; });
  KEELHOLD_TRY(wait_for([&] { return shown.has_value(); }));
  // That door may have shown an old header. Wardens must be replaceable while seats are down, so it is no
  // failure if too few others answer.
  RosterPoll all(trust_, shell_, key_);
  shell_.run_until([this] { return router_.poll(); }, [&] { return all.is_complete(); }, roster_poll_timeout);
  return all.header() && all.header()->height > shown->height ? all.header()->roster : shown->roster;
}

WardenList OperatorDesk::wardens() {
  WardenList list;
  for (Seat seat = 0; seat < cluster_.seats(); ++seat) {
    if (const Appointment& latest = trust_.warden(seat); latest.term > 0) list.appointments.push_back(latest);
  }
  return list;
}

OrderOutcome OperatorDesk::execute(const Request& request, const Check& check) {
  using namespace order_outcome;
  const NumberedCommand& command = *numbered_in(request);
  const auto next = next_serial();
  if (!next) return Unknown{false, next.error().message};
  // Once signed, an order stays good until its serial is spent, and any door could send it in then.
  if (command.serial > *next) return NotDue{*next};
  const bool is_roots = decode<NumberedAction>(command.action).map(is_for_root).value_or(false);
  if (const Delegation in_force = delegation_.value_or(Delegation{});
      command.serial == *next && !is_roots && delegation_of(request) != in_force)
    return Refused{wrong_signers(delegation_of(request), in_force)};
  // No other order can come in between: it would take this one's serial.
  if (check && command.serial == *next) {
    const auto checked = check();
    if (!checked && has_timed_out_) return Unknown{false, checked.error().message};
    if (!checked) return Refused{checked.error()};
  }
  auto answer = send(with_nonce(request));
  while (answer && result_in(*answer).disposition == Disposition::deferred)
    answer = send(with_nonce(request));
  if (!answer) return Unknown{true, answer.error().message};
  const OperatorResult& result = result_in(*answer);
  if (result.disposition == Disposition::executed) return Executed{result};
  // A delegation has come in between, and this order can never be carried out.
  if (result.disposition == Disposition::not_admitted)
    return Refused{wrong_signers(delegation_of(request), delegation_.value_or(Delegation{}))};
  // The serial was due before this request's nonce existed, so it cannot have been too early.
  if (result.disposition != Disposition::decided_earlier)
    return Unknown{true, fmt::format("the cluster answered {}", to_string(result.disposition))};
  const auto outcome = look_up(command, answer->attested->header);
  return outcome ? *outcome : Unknown{true, outcome.error().message};
}

Request OperatorDesk::with_nonce(Request request) {
  std::visit(
      [&](auto& kind) {
        if constexpr (requires { kind.nonce; }) kind.nonce = draw_nonce(shell_.runtime());
      },
      request);
  return request;
}

Expected<Answer> OperatorDesk::send(Request request) {
  std::optional<Answer> answer;
  router_.submit(std::move(request), [&](const Answer& attested) { answer = attested; });
  KEELHOLD_TRY(wait_for([&] { return answer.has_value(); }));
  if (const auto in_force = report_in<Delegation>(*answer)) delegation_ = in_force;
  return *answer;
}

// Backwards, since an order that is sent twice is nearly always a recent one. That also passes every order
// that could have undone it.
Expected<OrderOutcome> OperatorDesk::look_up(const NumberedCommand& command, const BlockHeader& header) {
  const u64 width = slice_entries(cluster_);
  std::map<GatewayId, Entry> last_set;
  std::map<PublicKey, Entry> last_narrowed;
  std::map<std::optional<MemberId>, Entry> last_status;
  for (Position position = header.journal_size; position > 0;) {
    auto entries = read_slice((position - 1) / width * width, header);
    KEELHOLD_TRY(entries);
    for (; !entries->empty(); entries->pop_back()) {
      const Entry& entry = entries->back();
      --position;
      const auto gateway = gateway_set_by(entry);
      if (gateway) last_set.try_emplace(*gateway, entry);
      const tail::Admission* narrowing = narrowing_in(entry);
      if (narrowing != nullptr) last_narrowed.try_emplace(narrowing->key, entry);
      if (sets_member_status(entry)) last_status.try_emplace(entry.first_member, entry);
      if (serial_of(entry) != command.serial) continue;
      if (!records(entry, command)) return order_outcome::SerialTaken{};
      const bool opened = entry.type() == EntryType::opening && entry.verdict == Verdict::ok;
      order_outcome::Executed executed{{.verdict = entry.verdict,
                                        .position = cluster_.positions().number_of(position),
                                        .first_account = opened ? entry.credit : 0},
                                       entry.time};
      if (sets_member_status(entry) && last_status.at(entry.first_member).type() == EntryType::suspension)
        executed.undone_by = last_status.at(entry.first_member);
      // Rights belong to the key, whichever gateway an order names.
      if (narrowing != nullptr && narrowing_in(last_narrowed.at(narrowing->key))->rights != narrowing->rights)
        executed.undone_by = last_narrowed.at(narrowing->key);
      if (gateway && key_left_by(last_set.at(*gateway)) != key_left_by(entry))
        executed.undone_by = last_set.at(*gateway);
      return executed;
    }
  }
  return failure("the journal has no entry for serial {}", command.serial);
}

Expected<std::vector<Entry>> OperatorDesk::read_slice(Position start, const BlockHeader& header) {
  std::optional<HashedSlice> slice;
  router_.ask(slice_query(cluster_, header, start, [&](HashedSlice proved) { slice = std::move(proved); }));
  KEELHOLD_TRY(wait_for([&] { return slice.has_value(); }));
  std::vector<Entry> entries;
  for (const ByteView bytes : split_entries(slice->entries)) {
    auto entry = read_entry(bytes);
    if (!entry) return failure("the journal has a malformed entry from position {} on", start);
    entries.push_back(std::move(*entry));
  }
  return entries;
}

Expected<> OperatorDesk::wait_for(const std::function<bool()>& is_done) {
  if (shell_.run_until([this] { return router_.poll(); }, is_done, patience_)) return {};
  has_timed_out_ = true;
  return failure("{}", router_.trouble());
}

}  // namespace keelhold
