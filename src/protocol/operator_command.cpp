#include "protocol/operator_command.hpp"

namespace keelhold {

Digest NumberedCommand::digest() const {
  Bytes encoding = encode(serial);
  encoding.insert(encoding.end(), action.begin(), action.end());
  return digest_of_encoding("keelhold/operator-order", encoding);
}

NumberedAction admission_after(Position stop, const AdmitGateway& admission) {
  if (stop == no_position) return admission;
  return ReadmitGateway{admission, stop};
}

const AdmitGateway* admission_in(const NumberedAction& action) {
  const auto* again = std::get_if<ReadmitGateway>(&action);
  return again != nullptr ? &again->admission : std::get_if<AdmitGateway>(&action);
}

}  // namespace keelhold
