#include "cli/entry_words.hpp"

#include <boost/json/serialize.hpp>

#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

bool shows_id(const Entry& entry) {
  return entry.first.is_of_call() || (entry.type() == EntryType::void_ids && entry.first.id != 0);
}

// Nothing for a kind that its name describes well enough.
std::optional<std::string> notice_of(const Entry& entry) {
  const EntryType type = entry.type();
  if (type == EntryType::funding)
    return fmt::format("the funding of account {} with {}", entry.credit, entry.amount);
  if (type == EntryType::defunding)
    return fmt::format("the defunding of account {} by {}", entry.debit, entry.amount);
  if (type == EntryType::opening && entry.verdict == Verdict::ok)
    return fmt::format("the opening of {} accounts from number {} on", entry.amount, entry.credit);
  if (const auto* change = std::get_if<tail::State>(&entry.tail))
    return fmt::format("a change of account {} to {}", entry.credit, to_string(change->state));
  if (const auto* capture = std::get_if<tail::Capture>(&entry.tail))
    return fmt::format("a capture of hold {}", capture->hold);
  if (const auto* voided = std::get_if<tail::Void>(&entry.tail)) {
    if (const auto& code = voided->rejected_as)
      return fmt::format("a rejection of offer {} as {}", voided->hold,
                         std::string(code->begin(), code->end()));
    return fmt::format("a void of hold {}", voided->hold);
  }
  if (const auto* listed = std::get_if<tail::Listed>(&entry.tail)) {
    return fmt::format("the listing of routing number {} with inbox {}",
                       format_routing(listed->listing.routing), listed->listing.inbox);
  }
  if (const auto* expiry = std::get_if<tail::Expiry>(&entry.tail))
    return fmt::format("the expiry of hold {}", expiry->hold);
  if (const auto* window = std::get_if<tail::Window>(&entry.tail))
    return fmt::format("the close of window {} ({})", window->window, in_words(window->totals));
  return std::nullopt;
}

std::string in_words(const Party& party) {
  return fmt::format("account {:?}{}", party.account,
                     party.name.empty() ? "" : fmt::format(" of {:?}", party.name));
}

std::string in_words(const EntryNotes::Payment& payment) {
  const std::optional<Parties>& parties = payment.parties;
  if (!parties) return payment.sent.envelope.empty() ? "" : " Its envelope does not open.";
  return fmt::format(" It is for {}{}.", in_words(parties->creditor),
                     parties->debtor == Party{} ? "" : ", from " + in_words(parties->debtor));
}

// A payment by routing number has no credit account if it was declined.
std::string payee_of(const Entry& entry) {
  const PaymentRoute* route = entry.route();
  if (route == nullptr) return fmt::format("account {}", entry.credit);
  return fmt::format("routing number {}{}", format_routing(route->routing),
                     entry.verdict == Verdict::ok ? fmt::format(", inbox {}", entry.credit) : "");
}

std::string kind_of(const Entry& entry) {
  if (entry.type() == EntryType::transfer) return "";
  return entry.route() != nullptr ? "an offer of " : fmt::format("a {} of ", to_string(entry.type()));
}

}  // namespace

nlohmann::ordered_json as_in_http(const std::function<void(JsonObject&)>& add) {
  JsonObject json = new_json_object();
  add(json);
  return nlohmann::ordered_json::parse(boost::json::serialize(json));
}

std::string in_words(const WindowTotals& totals) {
  return fmt::format("{} paid in {} payments, {} received in {}, net {}; {} funded, {} defunded",
                     totals.paid.value(), totals.paid_count, totals.received.value(), totals.received_count,
                     totals.net(), totals.funded.value(), totals.defunded.value());
}

std::string in_words(MemberId member, const PageEntry& event, const EntryNotes& notes) {
  return fmt::format("{}  {}  {}", to_string(cursor_after(event, member)), format_time(event.view.head.time),
                     in_words(event, notes));
}

std::string in_words(const PageEntry& event, const EntryNotes& notes) {
  auto entry = decode_view(event.view);
  std::string note;
  if (const auto doubt = notes.doubts.find(event.position); entry && doubt != notes.doubts.end()) {
    const Position original = std::get<tail::Return>(entry->tail).details.original;
    const bool is_false = doubt->second == ReturnDoubt::false_claim;
    note = fmt::format(" Its claim to return position {} {}.", original,
                       is_false ? "is false" : "could not be checked");
    if (is_false) entry->tail = tail::Transfer{};
  }
  if (const auto found = notes.payments.find(event.position); found != notes.payments.end() && found->second)
    note = in_words(*found->second);
  if (entry && entry->type() == EntryType::hold && entry->route() != nullptr && entry->verdict == Verdict::ok)
    note += fmt::format(" It is offer {}.", event.position);
  return (entry ? in_words(*entry) : "An entry that only a later release can read.") + note;
}

std::string in_words(const Entry& entry) {
  const EntryType type = entry.type();
  if (type == EntryType::void_ids && shows_id(entry)) {
    return fmt::format(
        "Gateway {}'s {} ids from {} on are void. A payment that had one may have been made under another.",
        entry.first.book, entry.amount, entry.first.id);
  }
  const bool pays =
      type == EntryType::transfer || type == EntryType::capture || type == EntryType::return_payment;
  // A declined capture names no accounts.
  if ((!pays && type != EntryType::hold) || (type == EntryType::capture && entry.verdict != Verdict::ok)) {
    return fmt::format("No transfer: {}, which ended as {}.",
                       notice_of(entry).value_or(fmt::format("an entry of the kind {}", to_string(type))),
                       to_string(entry.verdict));
  }
  const bool is_by_sibling = shows_id(entry) && entry.first.signer != entry.first.book;
  const std::string what =
      fmt::format("{}{} from account {} to {} ({}{}reference \"{}\")", kind_of(entry), entry.amount,
                  entry.debit, payee_of(entry),
                  shows_id(entry) ? fmt::format("gateway {}, id {}, ", entry.first.book, entry.first.id) : "",
                  is_by_sibling ? fmt::format("signed by gateway {}, ", entry.first.signer) : "",
                  format_reference(entry.reference));
  if (entry.verdict != Verdict::ok) {
    return fmt::format("Declined as {}, so nothing moved: {}.", to_string(entry.verdict), what);
  }
  return fmt::format("{}: {}.", pays ? "Settled" : "Reserved, but not paid", what);
}

}  // namespace keelhold::cli
