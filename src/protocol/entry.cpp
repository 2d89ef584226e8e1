#include "protocol/entry.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_tail_bytes = max_entry_bytes - EntryFrame::encoded_bytes;

u8 flags_of(const Entry& entry) {
  return (entry.first_member ? EntryHead::has_first : 0) | (entry.second_member ? EntryHead::has_second : 0) |
         (entry.first_is_payee ? EntryHead::first_is_payee : 0);
}

EntryHead head_of(const Entry& entry, std::size_t tail_bytes) {
  return {.format = entry.needs_version_3() ? version_3_format_byte : entry_format_byte,
          .length = static_cast<u16>(EntryFrame::encoded_bytes + tail_bytes),
          .type = static_cast<u8>(entry.type()),
          .verdict = static_cast<u8>(entry.verdict),
          .flags = flags_of(entry),
          .first_member = entry.first_member.value_or(0),
          .second_member = entry.second_member.value_or(0),
          .time = entry.time,
          .debit = entry.debit,
          .credit = entry.credit,
          .amount = entry.amount,
          .reference = entry.reference};
}

template <class Tail>
bool has_valid_tail(const Tail& tail) {
  if constexpr (requires { tail.route; }) {
    const PaymentDetails& details = tail.details;
    if (tail.route)
      return !details.credit_member &&
             has_valid_texts(tail.route->envelope, details.end_to_end_id, details.remittance);
  }
  if constexpr (requires { tail.rejected_as; }) return !tail.rejected_as || is_return_code(*tail.rejected_as);
  if constexpr (requires { tail.listing; }) return is_name(tail.listing.name);
  if constexpr (requires { tail.details; }) return has_valid_texts(tail.details);
  return true;
}

bool read_tail(u8 type, ByteView stored, EntryTail& tail) {
  if (stored.size() > max_tail_bytes || (!stored.empty() && stored.back() == 0)) return false;
  // The codec takes a variant's index from the byte before it.
  std::array<u8, 1 + max_tail_bytes> padded{type};
  std::ranges::copy(stored, padded.begin() + 1);
  codec::Reader reader(padded);
  return reader.read(tail) && reader.rest().size() + stored.size() <= max_tail_bytes &&
         std::visit([](const auto& kind) { return has_valid_tail(kind); }, tail);
}

}  // namespace

std::string_view to_string(EntryType type) {
  constexpr auto names = std::to_array<std::string_view>(
      {"transfer",  "hold",          "capture",        "void",     "expiry",     "return",
       "opening",   "account_state", "cancellation",   "void_ids", "funding",    "defunding",
       "admission", "revocation",    "member_added",   "limits",   "suspension", "resumption",
       "window",    "window_closed", "window_settled", "set_time", "version",    "recovery",
       "listing",   "delegation"});
  static_assert(names.size() == std::variant_size_v<EntryTail>);
  return names[static_cast<std::size_t>(type)];
}

const PaymentRoute* Entry::route() const {
  if (const auto* transfer = std::get_if<tail::Transfer>(&tail); transfer != nullptr && transfer->route)
    return &*transfer->route;
  const auto* hold = std::get_if<tail::Hold>(&tail);
  return hold != nullptr && hold->route ? &*hold->route : nullptr;
}

bool Entry::needs_version_3() const {
  return std::visit(Overloaded{
                        [](const tail::Transfer& kind) { return kind.route.has_value(); },
                        [](const tail::Hold& kind) { return kind.route.has_value(); },
                        [](const tail::Capture& kind) { return kind.accepted_into.has_value(); },
                        [](const tail::Void& kind) { return kind.rejected_as.has_value(); },
                        [](const tail::Funding& kind) { return kind.named_member.has_value(); },
                        [](const tail::Defunding& kind) { return kind.named_member.has_value(); },
                        [](const tail::Admission& kind) { return kind.rights || !kind.sharers.empty(); },
                        [](const tail::Listed& /*kind*/) { return true; },
                        [](const tail::Delegated& /*kind*/) { return true; },
                        [](const auto& /*other*/) { return false; },
                    },
                    tail);
}

bool Entry::moves_money() const {
  constexpr std::array moving{EntryType::transfer, EntryType::capture, EntryType::return_payment,
                              EntryType::funding, EntryType::defunding};
  static_assert(highest(EntryType{}) == EntryType::delegation, "does the new type move money?");
  return verdict == Verdict::ok && std::ranges::find(moving, type()) != moving.end();
}

bool Entry::moves_money_in(AccountId account) const {
  return moves_money() && ((account == debit && type() != EntryType::funding) ||
                           (account == credit && type() != EntryType::defunding));
}

void append_entry(Bytes& out, const Entry& entry) {
  std::array<u8, max_entry_bytes> buffer;
  u8* const tail = buffer.data() + EntryFrame::encoded_bytes;
  std::size_t tail_bytes = std::visit(
      [&](const auto& kind) {
        const std::size_t size = encoded_size(kind);
        KEELHOLD_ASSERT(size <= max_tail_bytes);
        encode_at(tail, kind);
        return size;
      },
      entry.tail);
  while (tail_bytes > 0 && tail[tail_bytes - 1] == 0) --tail_bytes;
  encode_at(buffer.data(), EntryFrame{head_of(entry, tail_bytes), entry.seed, entry.first, entry.second});
  out.insert(out.end(), buffer.data(), tail + tail_bytes);
}

Bytes encode_entry(const Entry& entry) {
  Bytes bytes;
  append_entry(bytes, entry);
  return bytes;
}

Expected<Entry> decode_entry(ByteView bytes) {
  const auto frame = frame_of(bytes);
  if (!frame) return failure("the entry is malformed, or not in format 3");
  return decode_entry(*frame, bytes.subspan(EntryFrame::encoded_bytes));
}

Expected<Entry> decode_entry(const EntryFrame& frame, ByteView tail) {
  const EntryHead& head = frame.head;
  const auto member = [&](u8 flag, MemberId number) {
    return (head.flags & flag) != 0 ? std::optional(number) : std::nullopt;
  };
  Entry entry{.verdict = static_cast<Verdict>(head.verdict),
              .first_member = member(EntryHead::has_first, head.first_member),
              .second_member = member(EntryHead::has_second, head.second_member),
              .first_is_payee = (head.flags & EntryHead::first_is_payee) != 0,
              .time = head.time,
              .debit = head.debit,
              .credit = head.credit,
              .amount = head.amount,
              .reference = head.reference,
              .seed = frame.seed,
              .first = frame.first,
              .second = frame.second};
  if (entry.verdict > highest(Verdict{}) || !read_tail(head.type, tail, entry.tail) ||
      head_of(entry, tail.size()) != head) {
    return failure("the entry is malformed, or from a later release");
  }
  return entry;
}

}  // namespace keelhold
