#include "index/indexed_event.hpp"

#include "base/hash.hpp"

namespace keelhold {
namespace {

u64 subject_of(const Entry& entry) {
  return std::visit(
      [](const auto& tail) -> u64 {
        if constexpr (requires { tail.hold; }) return tail.hold;
        if constexpr (requires { tail.details.original; }) return tail.details.original;
        if constexpr (requires { tail.window; }) return tail.window;
        return 0;
      },
      entry.tail);
}

// A head has zeros for what an entry lacks, and 0 is an account too.
void take_money(const Entry& entry, IndexedEvent& event) {
  using enum EntryType;
  const EntryType type = entry.type();
  const bool is_sent = type == transfer || type == hold || type == return_payment;
  const bool is_opening = type == opening && event.is_ok;
  const bool has_payee = is_sent && (event.is_ok || entry.route() == nullptr);
  if (is_sent || event.ends_hold() || type == defunding) event.debit = entry.debit;
  if (has_payee || event.ends_hold() || type == funding || is_opening || type == account_state)
    event.credit = entry.credit;
  if (event.debit || event.credit || type == capture) event.amount = entry.amount;
}

}  // namespace

u32 text_key(ByteView text) {
  return text.empty() ? 0 : std::max(std::bit_cast<std::array<u32, 8>>(sha256({text}))[0], 1U);
}

std::string_view end_to_end_id_of(const Entry& entry) {
  if (const auto* transfer = std::get_if<tail::Transfer>(&entry.tail)) return transfer->details.end_to_end_id;
  const auto* hold = std::get_if<tail::Hold>(&entry.tail);
  return hold != nullptr ? hold->details.end_to_end_id : std::string_view();
}

IndexedEvent IndexedEvent::of(MemberId member, Position position, const Entry& entry) {
  IndexedEvent event{.position = position,
                     .time = entry.time,
                     .type = entry.type(),
                     .is_ok = entry.verdict == Verdict::ok,
                     .moves_money = entry.moves_money(),
                     .about = subject_of(entry),
                     .reference = entry.reference == Reference{} ? 0 : text_key(entry.reference),
                     .end_to_end_id = text_key(bytes_of(end_to_end_id_of(entry)))};
  take_money(entry, event);
  // A hostile seat can open another member's side in a statement, which must not look like damage.
  if (entry.first_member == member && entry.first.is_of_call()) event.signer = entry.first.signer;
  return event;
}

IndexedEvent::Customers IndexedEvent::customers_of(const Entry& entry, EnvelopeKeys& keys) {
  const auto payment = payment_of(entry);
  if (!payment || payment->envelope.empty()) return {};
  const auto parties = keys.open(entry.first_member.value_or(0), *payment);
  if (!parties) return {.are_unreadable = true};
  return {text_key(bytes_of(parties->debtor.account)), text_key(bytes_of(parties->creditor.account))};
}

bool IndexedEvent::describes(MemberId member, Position proved_at, const Entry& proved) const {
  IndexedEvent right = of(member, proved_at, proved);
  right.customers = customers;
  return right == *this;
}

IndexedEvent::Keys IndexedEvent::keys() const {
  Keys keys;
  const auto add = [&](bool has_it, IndexField field, u64 value) {
    if (has_it) keys.emplace_back(field, value);
  };
  add(debit.has_value(), IndexField::account, debit.value_or(0));
  add(credit.has_value(), IndexField::account, credit.value_or(0));
  add(amount != 0 && type != EntryType::opening, IndexField::amount, amount);
  add(reference != 0, IndexField::reference, reference);
  add(end_to_end_id != 0, IndexField::end_to_end_id, end_to_end_id);
  add(customers.debtor != 0, IndexField::customer, customers.debtor);
  add(customers.creditor != 0 || customers.are_unreadable, IndexField::customer,
      customers.are_unreadable ? unreadable_envelope : customers.creditor);
  add(signer.has_value(), IndexField::signer, signer.value_or(0));
  add(places_hold() || ends_hold(), IndexField::topic, topic_holds);
  add(ends_hold(), IndexField::ended_hold, about);
  add(type == EntryType::return_payment, IndexField::original, about);
  add(is_ok && type == EntryType::opening, IndexField::topic, topic_openings);
  add(type == EntryType::window, IndexField::closed_window, about);
  return keys;
}

bool meets_all(const IndexedEvent& event, std::span<const IndexTerm> terms) {
  const IndexedEvent::Keys keys = event.keys();
  return std::ranges::all_of(terms, [&](const IndexTerm& term) {
    return std::ranges::any_of(keys, [&](const auto& key) {
      return key.first == term.field && std::ranges::binary_search(term.values, key.second);
    });
  });
}

}  // namespace keelhold
