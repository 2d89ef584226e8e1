#pragma once

// Between a NACHA entry and the ledger's payment or return.
//
// Seats see a credit's amount, routing number, trace number and its batch's description. All else travels in
// the envelope, since an identification number or an addenda record often names a person.

#include "client/core/payments.hpp"
#include "nacha/file.hpp"

namespace keelhold::nacha {

PaymentOrder order_for(const FileEntry& credit, AccountId debit, const Reference& reference);

// An entry that is to be written.
struct NewEntry {
  std::string batch;    // its header
  std::string records;  // the entry, and then its addenda
  Reference order{};    // in the file that it came from, whose parts may have executed in another
};

// A window's file never changes, so one that closed before version 4 of the ledger keeps the first form. The
// second has trace numbers that both members can work out, and meets more of NACHA's rules.
enum class Form : u8 { first, second };

// A settled payment by routing number. Its texts and its envelope are the payer's word.
struct RoutedPayment {
  MakePayment payment;
  Parties parties;
  const Listing& payer;
  Time time;
  SequenceNumber sequence = 0;  // in the feed of the member that reads it
  Form form = Form::first;
};

// The `end_to_end_id`, if that is a trace number: in the second form, one of the payer's bank. Any other is
// made of that bank and the sequence, or in the second form a hash of the envelope, which a retry repeats.
std::string trace_of(const MakePayment& payment, RoutingNumber payer, SequenceNumber sequence, Form form);
// Fails if its account or amount does not fit.
Expected<NewEntry> entry_for(const RoutedPayment& routed);
// The return of a credit, by its receiving bank, whose own trace number ends in `sequence`.
NewEntry return_of(Record batch, Record credit, const ReturnCode& code, u64 sequence);
// The same, for the file of the member that made `original`. The return settled at `time`.
Expected<NewEntry> return_for(const RoutedPayment& original, const ReturnCode& code, u64 sequence, Time time,
                              Form form);

// The ledger's codes have four characters, so R03 is R003.
ReturnCode code_of_reason(std::string_view reason);
// For a credit that the ledger has declined.
ReturnCode code_of_decline(Verdict verdict);

}  // namespace keelhold::nacha
