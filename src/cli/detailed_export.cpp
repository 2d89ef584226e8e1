#include "cli/detailed_export.hpp"

#include <fmt/ranges.h>

#include "audit/any_entry.hpp"
#include "client/csv_text.hpp"
#include "client/text_forms.hpp"

namespace keelhold {
namespace {

// To the microsecond, which decides whether a hold had expired.
std::string exact_time(Time time) {
  if (!is_date(time)) return "impossible";
  std::string text = format_time(time);
  return text.insert(text.size() - 1, fmt::format(".{:06}", (time.time_since_epoch() % 1s).count()));
}

std::string number_cell(std::optional<u64> number) {
  return number ? std::to_string(*number) : "";
}

// Adds cells to a row, each with the comma that follows it.
struct Line {
  void put(std::string_view cell) {
    buffer.append(cell);
    buffer.push_back(',');
  }

  void put(std::optional<u64> number) {
    if (!number) return buffer.push_back(',');
    const fmt::format_int digits(*number);
    put(std::string_view(digits.data(), digits.size()));
  }

  fmt::memory_buffer buffer;
};

// The cells that depend on an entry's type. Visit its tail with this.
struct TypedCells {
  void operator()(const tail::Transfer& transfer) {
    take_payment(transfer.details);
    take_route(transfer.route);
  }

  void operator()(const tail::Hold& hold) {
    take_payment(hold.details);
    take_route(hold.route);
    add("timeout", hold.timeout_seconds);
    if (is_ok()) add("expires_at", exact_time(hold.expires_at));
  }

  void operator()(const tail::Capture& capture) {
    take_end_of(capture.hold);
    if (capture.accepted_into) add("accepted_into", *capture.accepted_into);
    if (capture.is_whole) return add("whole", true);
    amount = entry.amount;
  }

  void operator()(const tail::Void& voided) {
    take_end_of(voided.hold);
    if (const auto& code = voided.rejected_as) add("code", std::string(code->begin(), code->end()));
  }
  void operator()(const tail::Expiry& expiry) { take_end_of(expiry.hold); }

  void operator()(const tail::Return& returned) {
    const auto& [original, original_amount, original_time, code, text] = returned.details;
    take_payment({.remittance = text});
    related = original;
    add("code", std::string(code.begin(), code.end()));
    add("original_amount", original_amount);
    add("original_time", exact_time(original_time));
  }

  void operator()(const tail::Opening& opening) {
    member = opening.member;
    amount = entry.amount;
    if (is_ok()) credit = entry.credit;
  }

  void operator()(const tail::State& change) {
    credit = entry.credit;
    add("state", to_string(change.state));
  }

  void operator()(const tail::Cancellation& /*cancellation*/) {}
  void operator()(const tail::VoidIds& /*run*/) { amount = entry.amount; }

  void operator()(const tail::Funding& funding) {
    if (funding.named_member) add("expected_member", *funding.named_member);
    credit = entry.credit;
    amount = entry.amount;
  }

  void operator()(const tail::Defunding& defunding) {
    if (defunding.named_member) add("expected_member", *defunding.named_member);
    debit = entry.debit;
    amount = entry.amount;
  }

  void operator()(const tail::Admission& admission) {
    member = admission.member;
    add("gateway", admission.gateway);
    add("public_key", to_hex(admission.key));
    take_named_stop();
    if (!admission.rights) return;
    add("rights", format_rights(admission.rights->rights, "+"));
    if (const auto limit = admission.rights->max_paid) add("max_paid", *limit);
    if (!admission.sharers.empty()) add("sharers", fmt::to_string(fmt::join(admission.sharers, "+")));
  }

  void operator()(const tail::Listed& listed) {
    member = listed.member;
    credit = listed.listing.inbox;
    texts.remittance = listed.listing.name;
    add("routing", format_routing(listed.listing.routing));
    add("public_key", to_hex(listed.listing.envelope_key));
    if (listed.listing.is_inbox_only) add("inbox_only", true);
  }

  void operator()(const tail::Revocation& revocation) {
    add("gateway", revocation.gateway);
    if (serial_of(entry) != 0) return;
    add("public_key", to_hex(revocation.key));
    if (revocation.along_with) add("along_with", *revocation.along_with);
    take_named_stop();
  }

  void operator()(const tail::MemberAdded& added) { member = added.member; }

  void operator()(const tail::Limits& set) {
    const auto& [cap, max_accounts, max_holds, max_returns] = set.changes;
    member = set.member;
    if (cap) add("net_debit_cap", cap->has_value() ? number_cell(*cap) : "none");
    if (max_accounts) add("max_accounts", *max_accounts);
    if (max_holds) add("max_holds", *max_holds);
    if (max_returns) add("max_returns", *max_returns);
  }

  void operator()(const tail::Suspension& suspension) {
    member = suspension.member;
    take_named_stop();
  }

  void operator()(const tail::Resumption& resumption) {
    member = resumption.member;
    if (resumption.suspension != no_position) related = resumption.suspension;
  }

  void operator()(const tail::Window& closed) {
    const auto& [paid_count, paid, received_count, received, funded, defunded] = closed.totals;
    add("paid_count", paid_count);
    add("paid", paid.value());
    add("received_count", received_count);
    add("received", received.value());
    add("net", closed.totals.net());
    add("funded", funded.value());
    add("defunded", defunded.value());
  }

  void operator()(const tail::WindowClosed& closed) { add("window", closed.window); }
  void operator()(const tail::WindowSettled& settled) { add("window", settled.window); }
  void operator()(const tail::SetTime& set) {
    add("not_before", exact_time(set.not_before));
    // Only the holds of version 3 depend on it. An entry of format 1 lacks it.
    if (is_ok() && entry.amount != 0) add("old_time", exact_time(Time{Duration(entry.amount)}));
  }

  void operator()(const tail::Version& raised) { add("version", raised.version); }

  void operator()(const tail::Delegated& delegated) {
    const auto& [number, officers, threshold, clerk] = delegated.delegation;
    std::vector<std::string> keys;
    keys.reserve(officers.size());
    for (const PublicKey& key : officers) keys.push_back(to_hex(key));
    add("delegation", number);
    add("officers", fmt::to_string(fmt::join(keys, "+")));
    add("threshold", threshold);
    add("clerk_key", to_hex(clerk));
  }

  void operator()(const tail::Recovery& recovery) {
    add("date", exact_time(recovery.date));
    add("next_account", entry.credit);
  }

  bool is_ok() const { return entry.verdict == Verdict::ok; }
  void add(std::string_view name, const auto& value) {
    fmt::format_to(std::back_inserter(details), "{}{}={}", details.empty() ? "" : " ", name, value);
  }

  void take_payment(const PaymentDetails& sent) {
    debit = entry.debit;
    credit = entry.credit;
    amount = entry.amount;
    texts = sent;
    if (sent.credit_member) add("expected_member", *sent.credit_member);
  }

  void take_route(const std::optional<PaymentRoute>& route) {
    if (!route) return;
    if (!is_ok()) credit.reset();
    add("routing", format_routing(route->routing));
    add("payer_key", to_hex(payer_key_of(route->envelope)));
    add("payee_key", to_hex(payee_key_of(route->envelope)));
  }

  void take_named_stop() {
    if (entry.amount != 0) related = entry.amount - 1;
  }

  // A decline names no account, since it may be about another member's hold.
  void take_end_of(Position hold) {
    related = hold;
    if (is_ok()) take_payment({});
  }

  const Entry& entry;
  std::optional<u64> member;
  std::optional<u64> debit;
  std::optional<u64> credit;
  std::optional<u64> amount;
  std::optional<u64> related;
  PaymentDetails texts;
  std::string details;
  std::optional<u64> book;
  std::optional<u64> id;
};

// The first side shows its member's volume, so no other member gets it.
void take_first_side(const Entry& entry, TypedCells& cells) {
  const FirstSide& side = entry.first;
  if (const u64 serial = serial_of(entry); serial != 0) cells.add("serial", serial);
  if (!side.is_of_call() && entry.type() != EntryType::void_ids) return;
  if (side.is_of_call() && side.signer != side.book) cells.add("signer", side.signer);
  if (side.count > 1) {
    cells.add("index", side.index);
    cells.add("count", side.count);
  }
  if (side.atomic) cells.add("atomic", true);
  cells.book = side.book;
  cells.id = side.id;
}

// The cells `debit_member`, `credit_member` and `net`.
void put_parties(Line& line, const Entry& entry, std::optional<MemberId> reader) {
  if (!entry.second_member) return line.put(",,");
  const auto payer = entry.first_is_payee ? entry.second_member : entry.first_member;
  const auto payee = entry.first_is_payee ? entry.first_member : entry.second_member;
  const bool counts = reader && entry.moves_money() && payer != payee;
  line.put(payer);
  line.put(payee);
  line.put(counts ? fmt::format("{}{}", payer == reader ? "-" : "", entry.amount) : std::string());
}

}  // namespace

std::string DetailedExport::row(Position position, const Entry& entry, ByteView stored) {
  std::string text;
  append_row(text, position, follow(entry, stored), entry);
  return text;
}

std::optional<WindowNumber> DetailedExport::follow(const Entry& entry, ByteView stored) {
  // Windows and feeds begin with format 3.
  const auto window =
      stored.size() == JournalEntry::encoded_bytes ? std::nullopt : std::optional(open_window_);
  if (entry.type() == EntryType::window_closed) ++open_window_;
  return window;
}

void DetailedExport::append_row(std::string& text, Position position, std::optional<WindowNumber> window,
                                const Entry& entry) {
  const bool sees_first_side = !scope_.member || entry.first_member == scope_.member;
  if (!sees_first_side && entry.second_member != scope_.member) return;
  if (scope_.window && window != scope_.window) return;

  TypedCells cells{entry, entry.first_member};
  std::visit(cells, entry.tail);
  if (sees_first_side) take_first_side(entry, cells);
  // No entry says so, and a replay must know it.
  if (position == 0 && opening_version_ != first_ledger_version)
    cells.add("opening_version", opening_version_);
  const SequenceNumber sequence = sees_first_side ? entry.first.sequence : entry.second.sequence;
  if (std::exchange(last_time_, entry.time) != entry.time) last_time_cell_ = exact_time(entry.time);
  Line line;
  line.put(position);
  line.put(last_time_cell_);
  line.put(window);
  line.put(scope_.member && window ? std::optional(sequence) : std::nullopt);
  line.put(to_string(entry.type()));
  line.put(to_string(entry.verdict));
  for (const auto& number : {cells.member, cells.book, cells.id, cells.debit, cells.credit, cells.amount})
    line.put(number);
  put_parties(line, entry, scope_.member);
  line.put(cells.related);
  line.put(cells.details);
  line.put(text_cell(format_reference(entry.reference)));
  line.put(text_cell(cells.texts.end_to_end_id));
  line.put(text_cell(cells.texts.remittance));
  text.append(line.buffer.data(), line.buffer.size()).back() = '\n';
}

}  // namespace keelhold
