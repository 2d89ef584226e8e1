#include "protocol/operator_command.hpp"

namespace keelhold {

Digest NumberedCommand::digest() const {
  Bytes encoding = encode(serial);
  encoding.insert(encoding.end(), action.begin(), action.end());
  return digest_of_encoding("keelhold/operator-order", encoding);
}

bool needs_version_3(const NumberedAction& action) {
  return std::holds_alternative<ListMember>(action) || std::holds_alternative<AdmitWithRights>(action) ||
         std::holds_alternative<FundMember>(action);
}

bool is_for_root(const NumberedAction& action) {
  return std::holds_alternative<RaiseVersion>(action);
}

std::optional<NumberedAction> read_action(ByteView action, LedgerVersion version) {
  auto decoded = decode<NumberedAction>(action);
  if (!decoded || (version < 3 && needs_version_3(*decoded))) return std::nullopt;
  // No entry could hold it.
  if (const auto* list = std::get_if<ListMember>(&*decoded); list != nullptr && !is_name(list->listing.name))
    return std::nullopt;
  return std::move(*decoded);
}

NumberedAction admission_after(Position stop, const AdmitGateway& admission) {
  if (stop == no_position) return admission;
  return ReadmitGateway{admission, stop};
}

const AdmitGateway* admission_in(const NumberedAction& action) {
  if (const auto* narrowed = std::get_if<AdmitWithRights>(&action)) return &narrowed->admission;
  const auto* again = std::get_if<ReadmitGateway>(&action);
  return again != nullptr ? &again->admission : std::get_if<AdmitGateway>(&action);
}

}  // namespace keelhold
