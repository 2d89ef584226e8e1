#include "protocol/operator_command.hpp"

namespace keelhold {

Digest NumberedCommand::digest() const {
  Bytes encoding = encode(serial);
  encoding.insert(encoding.end(), action.begin(), action.end());
  return digest_of_encoding(OperatorOrder::domain, encoding);
}

}  // namespace keelhold
