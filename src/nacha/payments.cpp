#include "nacha/payments.hpp"

#include "client/text_forms.hpp"
#include "nacha/ascii.hpp"

namespace keelhold::nacha {
namespace {

// Parties::ach, which is stored without its trailing spaces.
namespace sealed {
constexpr Field code{"transaction code", 1, 2};
constexpr Field entry_class{"standard entry class code", 3, 3};
constexpr Field discretionary{"discretionary data", 6, 2};
constexpr Field identification{"identification number", 8, 15};
constexpr Field information{"payment related information", 23, 80};
constexpr Field descriptive_date{"company descriptive date", 103, 6};
constexpr Field company_data{"company discretionary data", 109, 20};
constexpr std::size_t size = 128;
}  // namespace sealed

constexpr std::string_view credits_only = "220";
// Originators count a file's entries from 1, and no file has this many.
constexpr u64 first_made_trace = 3'000'000;
static_assert(first_made_trace > max_records);

bool is_trace(std::string_view text) {
  return text.size() == detail::trace.width && parse_whole_number(text);
}

void put_settlement(std::string& batch, Time time) {
  const auto day = std::chrono::floor<std::chrono::days>(time.time_since_epoch());
  const std::chrono::sys_days new_year(std::chrono::year_month_day(std::chrono::sys_days(day)).year() / 1 /
                                       1);
  batch_header::settlement.put(batch, static_cast<u64>((day - new_year.time_since_epoch()).count() + 1));
}

// For a field that NACHA requires.
void fill_if_blank(std::string& record, const Field& field, std::string_view text) {
  if (field.text(record).empty()) field.put(record, text);
}

// A payment that is from no file is a credit to a checking account.
std::string sealed_fields_of(const RoutedPayment& routed) {
  std::string fields = to_ascii(routed.parties.ach);
  fields.resize(sealed::size, ' ');
  const std::string_view code = sealed::code.in(fields);
  if (is_transaction_code(code) && code.back() == '2' && is_paid_class(sealed::entry_class.in(fields)))
    return fields;
  fields.assign(sealed::size, ' ');
  sealed::code.put(fields, "22");
  sealed::entry_class.put(fields, "PPD");
  sealed::identification.put(fields, routed.payment.end_to_end_id);
  sealed::information.put(fields, to_ascii(routed.payment.remittance));
  return fields;
}

std::string batch_for(const RoutedPayment& routed, std::string_view fields) {
  const Party& debtor = routed.parties.debtor;
  const bool is_from_file = !routed.parties.ach.empty();
  std::string batch = blank_record('5');
  batch_header::service.put(batch, credits_only);
  batch_header::company_name.put(batch, to_ascii(debtor.name.empty() ? routed.payer.name : debtor.name));
  batch_header::company.put(batch, is_from_file ? debtor.account : format_routing(routed.payer.routing));
  batch_header::entry_class.put(batch, sealed::entry_class.in(fields));
  batch_header::description.put(batch, is_from_file ? to_ascii(routed.payment.remittance) : "PAYMENT");
  batch_header::effective.put(batch, routed.time);
  put_settlement(batch, routed.time);
  batch_header::status.put(batch, "1");
  batch_header::bank.put(batch, bank_of(routed.payer.routing));
  if (routed.form == Form::first) return batch;
  batch_header::discretionary.put(batch, sealed::company_data.in(fields));
  batch_header::descriptive_date.put(batch, sealed::descriptive_date.in(fields));
  fill_if_blank(batch, batch_header::company_name, "UNKNOWN");
  fill_if_blank(batch, batch_header::company, format_routing(routed.payer.routing));
  fill_if_blank(batch, batch_header::description, "PAYMENT");
  return batch;
}

// NACHA's nearest to one of ISO 20022's.
std::string reason_for(std::string_view code) {
  if (code.starts_with("R0") && parse_whole_number(code.substr(2))) return fmt::format("R{}", code.substr(2));
  constexpr auto nearest = std::to_array<std::pair<std::string_view, std::string_view>>({{"AC01", "R03"},
                                                                                         {"AC03", "R04"},
                                                                                         {"AC04", "R02"},
                                                                                         {"AC06", "R16"},
                                                                                         {"AG01", "R20"},
                                                                                         {"AM05", "R24"},
                                                                                         {"BE01", "R03"},
                                                                                         {"FOCR", "R06"},
                                                                                         {"MD07", "R15"}});
  const auto* found = std::ranges::find(nearest, code, [](const auto& pair) { return pair.first; });
  return std::string(found != nearest.end() ? found->second : "R23");
}

}  // namespace

PaymentOrder order_for(const FileEntry& credit, AccountId debit, const Reference& reference) {
  const Record entry = credit.records;
  const auto text = [](const Field& field, Record record) { return std::string(field.text(record)); };
  std::string fields(sealed::size, ' ');
  sealed::code.put(fields, detail::code.in(entry));
  sealed::entry_class.put(fields, batch_header::entry_class.in(credit.batch));
  sealed::discretionary.put(fields, detail::discretionary.in(entry));
  sealed::identification.put(fields, detail::identification.in(entry));
  if (!credit.addenda().empty()) sealed::information.put(fields, addenda::information.in(credit.addenda()));
  sealed::descriptive_date.put(fields, batch_header::descriptive_date.in(credit.batch));
  sealed::company_data.put(fields, batch_header::discretionary.in(credit.batch));
  fields.resize(fields.find_last_not_of(' ') + 1);
  return {
      {.debit = debit,
       .amount = credit.amount(),
       .reference = reference,
       .routing = credit.routing(),
       .end_to_end_id = text(detail::trace, entry),
       .remittance = text(batch_header::description, credit.batch)},
      {.debtor = {text(batch_header::company, credit.batch), text(batch_header::company_name, credit.batch)},
       .creditor = {text(detail::account, entry), text(detail::name, entry)},
       .ach = std::move(fields)}};
}

std::string trace_of(const MakePayment& payment, RoutingNumber payer, SequenceNumber sequence, Form form) {
  const std::string& id = payment.end_to_end_id;
  const std::string bank = fmt::format("{:08}", bank_of(payer));
  if (is_trace(id) && (form == Form::first || id.starts_with(bank))) return id;
  const u64 limit = detail::trace_sequence.limit();
  if (form == Form::first) return fmt::format("{}{:07}", bank, sequence % limit);
  const u64 hash = std::bit_cast<std::array<u64, 4>>(sha256({payment.envelope})).front();
  return fmt::format("{}{}", bank, first_made_trace + hash % (limit - first_made_trace));
}

Expected<NewEntry> entry_for(const RoutedPayment& routed) {
  const MakePayment& payment = routed.payment;
  const Party& creditor = routed.parties.creditor;
  if (creditor.account.size() > detail::account.width)
    return failure("its account number has over {} characters", detail::account.width);
  if (payment.amount >= detail::amount.limit())
    return failure("its amount has over {} digits", detail::amount.width);
  const std::string fields = sealed_fields_of(routed);
  const bool has_addenda = !sealed::information.text(fields).empty();
  std::string entry = blank_record('6');
  detail::code.put(entry, sealed::code.in(fields));
  detail::routing.put(entry, u64{payment.routing});
  detail::account.put(entry, creditor.account);
  detail::amount.put(entry, payment.amount);
  detail::identification.put(entry, sealed::identification.in(fields));
  detail::name.put(entry, to_ascii(creditor.name));
  detail::discretionary.put(entry, sealed::discretionary.in(fields));
  detail::has_addenda.put(entry, has_addenda ? "1" : "0");
  const std::string trace = trace_of(payment, routed.payer.routing, routed.sequence, routed.form);
  detail::trace.put(entry, trace);
  if (routed.form == Form::second) fill_if_blank(entry, detail::name, "UNKNOWN");
  if (has_addenda) {
    std::string more = blank_record('7');
    addenda::type.put(more, "05");
    addenda::information.put(more, sealed::information.in(fields));
    addenda::sequence.put(more, u64{1});
    addenda::entry.put(more, detail::trace_sequence.in(entry));
    entry += more;
  }
  Reference order = routed.parties.ach.empty() ? Reference{} : payment.reference;
  // A batch ends where its trace numbers stop rising.
  if (routed.form == Form::second && (trace != payment.end_to_end_id || routed.parties.ach.empty())) {
    order = {};
    std::ranges::copy(trace, order.begin());
  }
  return NewEntry{batch_for(routed, fields), std::move(entry), order};
}

NewEntry return_of(Record batch, Record credit, const ReturnCode& code, u64 sequence) {
  const std::string_view returning_bank = detail::bank.in(credit);
  std::string head(batch);
  batch_header::service.put(head, credits_only);
  batch_header::bank.put(head, returning_bank);

  std::string entry(credit.substr(0, record_size));
  detail::code.put(entry, std::string{detail::code.in(credit).front(), '1'});
  detail::routing.put(entry, u64{routing_of(batch_header::bank.number(batch).value_or(0))});
  detail::has_addenda.put(entry, "1");
  detail::trace_bank.put(entry, returning_bank);
  detail::trace_sequence.put(entry, sequence);

  const std::string given(code.begin(), code.end());
  std::string more = blank_record('7');
  addenda::type.put(more, "99");
  addenda::reason.put(more, reason_for(given));
  addenda::original_trace.put(more, detail::trace.number(credit).value_or(0));
  addenda::original_bank.put(more, returning_bank);
  if (!given.starts_with("R0")) addenda::explanation.put(more, given);
  addenda::trace.put(more, detail::trace.in(entry));
  return {std::move(head), entry + more};
}

Expected<NewEntry> return_for(const RoutedPayment& original, const ReturnCode& code, u64 sequence, Time time,
                              Form form) {
  auto credit = entry_for(original);
  KEELHOLD_TRY(credit);
  // The originator knows the entry by the number in its own file, also if that names another bank.
  const std::string& given = original.payment.end_to_end_id;
  if (!original.parties.ach.empty() && is_trace(given)) detail::trace.put(credit->records, given);
  const bool is_no_reason = form == Form::second && code == code_of_reason("R00");
  NewEntry back =
      return_of(credit->batch, credit->records, is_no_reason ? code_of_reason("R23") : code, sequence);
  if (form == Form::second) put_settlement(back.batch, time);
  return back;
}

ReturnCode code_of_reason(std::string_view reason) {
  return {'R', '0', static_cast<u8>(reason[1]), static_cast<u8>(reason[2])};
}

ReturnCode code_of_decline(Verdict verdict) {
  using enum Verdict;
  if (verdict == insufficient_funds || verdict == exceeds_net_debit_cap || verdict == exceeds_quota)
    return code_of_reason("R01");
  if (verdict == credit_closed) return code_of_reason("R02");
  if (verdict == wrong_member) return code_of_reason("R13");
  if (verdict == credit_blocked || verdict == debit_blocked || verdict == member_suspended)
    return code_of_reason("R16");
  return code_of_reason("R17");
}

}  // namespace keelhold::nacha
