#include "gateway/transfer_name.hpp"

#include "client/text_forms.hpp"

namespace keelhold {
namespace {

constexpr int index_bits = 10;
static_assert(limits::operations_per_call <= 1 << index_bits);

TransferName name_of(const KeyDigest& key, bool atomic, const std::vector<CallOperation>& operations) {
  const u64 hash = std::bit_cast<std::array<u64, 4>>(sha256({key, encode(atomic), encode(operations)}))[0];
  return {std::bit_cast<std::array<u64, 2>>(key)[0], std::max<u64>(hash >> index_bits, 1) << index_bits};
}

}  // namespace

// Each attempt is sealed anew, so the envelope is left out.
TransferName TransferName::pending(const KeyDigest& key, bool atomic, std::vector<CallOperation> operations) {
  for (CallOperation& operation : operations) {
    if (auto* payment = std::get_if<MakePayment>(&operation)) payment->envelope.clear();
  }
  return name_of(key, atomic, operations);
}

std::optional<TransferName> TransferName::parse(std::string_view text) {
  const std::size_t dash = text.find('-');
  const auto first = parse_whole_number(text.substr(0, dash));
  if (!first) return std::nullopt;
  if (dash == std::string_view::npos) return TransferName{*first};
  const u64 second = parse_whole_number(text.substr(dash + 1)).value_or(0);
  return second != 0 ? std::optional(TransferName{*first, second}) : std::nullopt;
}

std::optional<std::size_t> TransferName::index_in(const RecordedCall& call) const {
  // The ids that release 0.4.0 gave out cover the envelope.
  for (const TransferName& first :
       {pending(call.key, call.atomic, call.operations), name_of(call.key, call.atomic, call.operations)}) {
    if (first.number == number && check - first.check < call.operations.size()) return check - first.check;
  }
  return std::nullopt;
}

std::string to_string(const TransferName& name) {
  return name.check == 0 ? std::to_string(name.number) : fmt::format("{}-{}", name.number, name.check);
}

}  // namespace keelhold
