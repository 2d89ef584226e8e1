#include "protocol/members.hpp"

#include <algorithm>
#include <boost/locale/utf.hpp>

namespace keelhold {
namespace {

PublicKey key_at(const Envelope& envelope, std::size_t offset) {
  PublicKey key{};
  if (envelope.size() >= offset + key.size()) std::copy_n(envelope.data() + offset, key.size(), key.begin());
  return key;
}

}  // namespace

PublicKey payer_key_of(const Envelope& envelope) {
  return key_at(envelope, 0);
}

PublicKey payee_key_of(const Envelope& envelope) {
  return key_at(envelope, sizeof(PublicKey));
}

bool is_routing_number(RoutingNumber number) {
  if (number == 0 || number > 999'999'999) return false;
  constexpr std::array<u32, 3> weights{1, 7, 3};  // from the last digit on
  u32 sum = 0;
  for (std::size_t place = 0; number > 0; ++place, number /= 10) sum += number % 10 * weights[place % 3];
  return sum % 10 == 0;
}

bool is_name(std::string_view text) {
  namespace utf = boost::locale::utf;
  if (text.size() > limits::name_bytes) return false;
  for (auto next = text.begin(); next != text.end();) {
    const utf::code_point letter = utf::utf_traits<char>::decode(next, text.end());
    if (!utf::is_valid_codepoint(letter) || letter < 0x20 || (letter >= 0x7f && letter < 0xa0)) return false;
  }
  return true;
}

bool is_routed_remittance(std::string_view text) {
  return text.size() <= limits::routed_remittance_bytes && is_remittance(text);
}

bool has_valid_texts(const Envelope& envelope, std::string_view end_to_end_id, std::string_view remittance) {
  return envelope.size() <= limits::envelope_bytes && is_end_to_end_id(end_to_end_id) &&
         is_routed_remittance(remittance);
}

}  // namespace keelhold
