#include "index/statements.hpp"

#include <ranges>

#include "client/text_forms.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold {
namespace {

// Each page adds up the period again, which takes as long as a thousand lines.
constexpr std::size_t lines_per_page_of_whole = 8192;
constexpr std::size_t statement_id_bytes = 16;

struct Line {
  SequenceNumber sequence = 0;
  IndexedEvent event;

  // The chain of an account's payments passes over what the operators did.
  bool is_payment() const { return event.debit && event.credit; }
};

// With a fraction if it has one, so that a period which begins there leaves no gap and repeats nothing.
std::string format_bound(Time time) {
  std::string text = format_time(time);
  const Duration fraction = time - std::chrono::floor<std::chrono::seconds>(time);
  return fraction == Duration{} ? text
                                : text.insert(text.size() - 1, fmt::format(".{:06}", fraction.count()));
}

OrProblem<Amount> balance_after(const Inquiry& inquiry, AccountId account, SequenceNumber sequence) {
  const auto later = inquiry.index.turnover(account, {sequence, inquiry.now.sequence});
  KEELHOLD_TRY_READ(later);
  const __int128 balance = inquiry.balance - later->net();
  if (balance < 0 || balance > limits::money)
    return tl::unexpected(damaged_index("the index does not add up"));
  return static_cast<Amount>(balance);
}

// Walks the account's chain back from the last of each few, so one that the index has left out shows too.
OrProblem<std::vector<StatementLine>> prove_payments(const Inquiry& inquiry, AccountId account,
                                                     std::span<const IndexedEvent> payments) {
  constexpr std::size_t length = limits::entries_per_query;
  const auto walk = [&, until = inquiry.deadline()](Gateway& gateway, Payments& /*payments*/,
                                                    std::size_t number, auto done) {
    const auto rest = payments.subspan(number * length);
    const auto part = rest.first(std::min(rest.size(), length));
    const auto from = inquiry.cluster.positions().index_of(part.back().position);
    gateway.statement(account, part.size(), until, std::move(done), from.value_or(no_position));
  };
  auto parts = inquiry.reader.await_each<AccountReply>((payments.size() + length - 1) / length, walk);
  KEELHOLD_TRY_READ(parts);
  std::vector<StatementLine> lines;
  for (AccountReply& part : *parts)
    std::ranges::move(std::views::reverse(part.lines), std::back_inserter(lines));
  const auto agrees = [&](const IndexedEvent& event, const StatementLine& line) {
    return event.describes(inquiry.member.member, line.position, line.entry);
  };
  if (!std::ranges::equal(payments, lines, agrees))
    return tl::unexpected(damaged_index("the index differs from the account's entries"));
  return lines;
}

OrProblem<std::vector<StatementLine>> prove(const Inquiry& inquiry, AccountId account,
                                            std::span<const Line> lines) {
  std::vector<IndexedEvent> payments;
  std::vector<IndexedEvent> fundings;
  for (const Line& line : lines) (line.is_payment() ? payments : fundings).push_back(line.event);
  auto proved = prove_payments(inquiry, account, payments);
  KEELHOLD_TRY_READ(proved);
  const auto others = inquiry.prove(fundings);
  KEELHOLD_TRY_READ(others);
  for (const auto& [position, view] : *others) proved->push_back({position, decode_view(view).value()});
  std::ranges::sort(*proved, {}, &StatementLine::position);
  return proved;
}

OrProblem<> add_originals(JsonArray& entries, const Inquiry& inquiry, std::span<const StatementLine> lines,
                          const ReturnDoubts& doubts) {
  std::vector<std::size_t> returns;
  for (std::size_t place = 0; place < lines.size(); ++place) {
    if (lines[place].entry.type() == EntryType::return_payment && !doubts.contains(lines[place].position))
      returns.push_back(place);
  }
  const auto originals = inquiry.reader.await_each<PageEntry>(
      returns.size(), [&, until = inquiry.deadline()](Gateway& gateway, Payments& /*payments*/,
                                                      std::size_t number, auto done) {
        gateway.entry_at(std::get<tail::Return>(lines[returns[number]].entry.tail).details.original, until,
                         std::move(done));
      });
  KEELHOLD_TRY_READ(originals);
  const auto notes = inquiry.notes_on(*originals);
  KEELHOLD_TRY_READ(notes);
  for (std::size_t number = 0; number < returns.size(); ++number) {
    JsonObject& json = entries[returns[number]].as_object()["returned"].emplace_object();
    add_event(json, inquiry.member.member, (*originals)[number]);
    add_notes(json, (*originals)[number].position, *notes);
  }
  return {};
}

// Returns what is left of the range.
OrProblem<EventRange> add_lines(JsonObject& body, const Inquiry& inquiry, const StatementQuestion& question,
                                const EventRange& range, Amount balance) {
  std::vector<Line> lines;
  const auto take = [&](SequenceNumber sequence, const IndexedEvent& event) {
    if (event.moves_money && lines.size() == question.limit) return false;
    if (event.moves_money) lines.push_back({sequence, event});
    return true;
  };
  const std::array terms{IndexTerm{IndexField::account, {question.account}}};
  const auto rest = inquiry.index.scan(range, terms, EventIndex::Order::oldest_first, take);
  KEELHOLD_TRY_READ(rest);
  const auto proved = prove(inquiry, question.account, lines);
  KEELHOLD_TRY_READ(proved);
  const auto notes = inquiry.notes_on(*proved);
  KEELHOLD_TRY_READ(notes);

  constexpr std::size_t usual_fields = 18;
  JsonArray& entries = body["entries"].emplace_array();
  for (std::size_t place = 0; place < lines.size(); ++place) {
    const auto& [position, entry] = (*proved)[place];
    const bool is_credit = lines[place].event.credit == question.account;
    balance = is_credit ? balance + entry.amount : balance - entry.amount;
    JsonObject& json = append_object(entries, usual_fields);
    add_event(json, lines[place].sequence, position, entry);
    add_notes(json, position, *notes);
    json.emplace("change", fmt::format("{}{}", is_credit ? "" : "-", entry.amount));
    add_number(json, "balance", balance);
  }
  if (question.has_originals) KEELHOLD_TRY_READ(add_originals(entries, inquiry, *proved, notes->doubts));
  return *rest;
}

JsonObject head_of(const Inquiry& inquiry, const StatementQuestion& question, const PeriodEvents& period,
                   const Turnover& turnover, Amount closing) {
  JsonObject body = new_json_object();
  const Digest id = sha256({inquiry.cluster.id(), encode(question.account), encode(period)});
  body.emplace("statement_id", to_hex(ByteView(id).first(statement_id_bytes)));
  add_number(body, "account", question.account);
  body.emplace("member", inquiry.member.member);
  if (question.period.window) add_number(body, "window", *question.period.window);
  // A window is cut by the feed's order, so its times are only a guide. So is that of the feed's first event.
  body.emplace("from", question.period.from ? format_bound(period.from) : format_time(period.from));
  body.emplace("to", question.period.window ? format_time(period.to) : format_bound(period.to));
  body.emplace("final", period.is_final);
  add_number(body, "opening_balance", static_cast<Amount>(closing - turnover.net()));
  add_total(body, "credits", turnover.credits, turnover.credited);
  add_total(body, "debits", turnover.debits, turnover.debited);
  add_number(body, "closing_balance", closing);
  return body;
}

// A cursor keeps the moment of the first page, so that a period that has not ended does not grow meanwhile.
OrProblem<JsonObject> answer(const Inquiry& inquiry, const StatementQuestion& question) {
  Bytes asked = encode(question.period);
  append_encoded(asked, question.account);
  Moment moment = inquiry.now;
  SequenceNumber after = 0;
  if (question.cursor) {
    const auto numbers = inquiry.numbers_in(*question.cursor, 3, asked);
    KEELHOLD_TRY_READ(numbers);
    moment = {std::min(numbers->at(1), moment.sequence), Time{Duration(numbers->at(2) % (u64{1} << 62))}};
    after = std::min(numbers->at(0), moment.sequence);
  }
  const auto period = inquiry.events_of(question.period, moment);
  KEELHOLD_TRY_READ(period);
  const auto closing = balance_after(inquiry, question.account, period->range.last);
  KEELHOLD_TRY_READ(closing);
  const auto whole = inquiry.index.turnover(question.account, period->range);
  KEELHOLD_TRY_READ(whole);
  const EventRange range = period->range.within({after, moment.sequence});
  const auto from_here = question.cursor ? inquiry.index.turnover(question.account, range) : *whole;
  KEELHOLD_TRY_READ(from_here);

  JsonObject body = head_of(inquiry, question, *period, *whole, *closing);
  const auto rest =
      add_lines(body, inquiry, question, range, static_cast<Amount>(*closing - from_here->net()));
  KEELHOLD_TRY_READ(rest);
  const std::array numbers{rest->after, moment.sequence,
                           static_cast<u64>(moment.time.time_since_epoch().count())};
  if (!rest->is_empty()) body.emplace("next_cursor", inquiry.cursor_of(numbers, asked));
  return body;
}

}  // namespace

OrProblem<JsonObject> read_past_balance(BackOffice& office, AccountId account, Time at,
                                        const Patience& patience) {
  return office.ask(account, patience, [&](const Inquiry& inquiry) -> OrProblem<JsonObject> {
    const auto period = inquiry.events_of({.to = at}, inquiry.now);
    KEELHOLD_TRY_READ(period);
    const auto balance = balance_after(inquiry, account, period->range.last);
    KEELHOLD_TRY_READ(balance);
    JsonObject body = new_json_object();
    add_number(body, "account", account);
    add_number(body, "balance", *balance);
    body.emplace("at", format_bound(period->to));
    body.emplace("final", period->is_final);
    return body;
  });
}

OrProblem<JsonObject> read_statement(BackOffice& office, const StatementQuestion& question,
                                     const Patience& patience) {
  return office.ask(question.account, patience,
                    [&](const Inquiry& inquiry) { return answer(inquiry, question); });
}

OrProblem<> read_whole_statement(BackOffice& office, StatementQuestion question,
                                 const std::optional<StatementForm>& form, const Patience& patience,
                                 const std::function<OrProblem<>(const JsonValue&)>& take) {
  question.has_originals = form && form->format == StatementForm::Format::camt_053;
  for (question.limit = lines_per_page_of_whole, question.cursor.reset();;) {
    auto read = read_statement(office, question, patience);
    KEELHOLD_TRY_READ(read);
    const JsonValue page(std::move(*read));
    KEELHOLD_TRY_READ(take(page));
    const JsonValue* next = page.as_object().if_contains("next_cursor");
    if (next == nullptr) return {};
    question.cursor = std::string(next->as_string());
  }
}

}  // namespace keelhold
