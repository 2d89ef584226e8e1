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
constexpr std::size_t size = 102;
}  // namespace sealed

constexpr std::string_view credits_only = "220";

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

std::string batch_for(const RoutedPayment& routed, std::string_view entry_class) {
  const Party& debtor = routed.parties.debtor;
  const bool is_from_file = !routed.parties.ach.empty();
  std::string batch = blank_record('5');
  batch_header::service.put(batch, credits_only);
  batch_header::company_name.put(batch, to_ascii(debtor.name.empty() ? routed.payer.name : debtor.name));
  batch_header::company.put(batch, is_from_file ? debtor.account : format_routing(routed.payer.routing));
  batch_header::entry_class.put(batch, entry_class);
  batch_header::description.put(batch, is_from_file ? to_ascii(routed.payment.remittance) : "PAYMENT");
  batch_header::effective.put(batch, routed.time);
  const auto day = std::chrono::floor<std::chrono::days>(routed.time.time_since_epoch());
  const std::chrono::sys_days new_year(std::chrono::year_month_day(std::chrono::sys_days(day)).year() / 1 /
                                       1);
  batch_header::settlement.put(batch, static_cast<u64>((day - new_year.time_since_epoch()).count() + 1));
  batch_header::status.put(batch, "1");
  batch_header::bank.put(batch, bank_of(routed.payer.routing));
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

std::string trace_of(const MakePayment& payment, RoutingNumber payer, SequenceNumber sequence) {
  const std::string& id = payment.end_to_end_id;
  if (id.size() == detail::trace.width && parse_whole_number(id)) return id;
  return fmt::format("{:08}{:07}", bank_of(payer), sequence % detail::trace_sequence.limit());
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
  detail::trace.put(entry, trace_of(payment, routed.payer.routing, routed.sequence));
  if (has_addenda) {
    std::string more = blank_record('7');
    addenda::type.put(more, "05");
    addenda::information.put(more, sealed::information.in(fields));
    addenda::sequence.put(more, u64{1});
    addenda::entry.put(more, detail::trace_sequence.in(entry));
    entry += more;
  }
  return NewEntry{batch_for(routed, sealed::entry_class.in(fields)), std::move(entry),
                  routed.parties.ach.empty() ? Reference{} : payment.reference};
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
