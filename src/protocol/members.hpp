// What version 3 knows of members: their listings, the payments that go by those, and their keys' rights.
#pragma once

#include "base/signature.hpp"
#include "protocol/clearing.hpp"

namespace keelhold {

using RoutingNumber = u32;  // the ABA's nine digits

// Each of these affects the state, so it is part of the format.
namespace limits {
inline constexpr std::size_t name_bytes = 70;
// These two leave the longest offer within max_entry_bytes.
inline constexpr std::size_t envelope_bytes = 328;
inline constexpr std::size_t routed_remittance_bytes = 420;
inline constexpr std::chrono::seconds max_offer_wait{60};
inline constexpr std::size_t sharers_per_admission = 100;
}  // namespace limits

// How other members reach one.
struct Listing {
  RoutingNumber routing = 0;
  std::string name;
  AccountId inbox = 0;
  PublicKey envelope_key{};
  bool is_inbox_only = false;  // other members' transfers and holds reach no other account

  bool operator==(const Listing&) const = default;
};

// The payer's envelope key and the payee's, and then bytes that only their holders can read: see
// client/core/envelope.hpp.
using Envelope = Bytes;
// Zeros if the envelope is too short to have one.
PublicKey payer_key_of(const Envelope& envelope);
PublicKey payee_key_of(const Envelope& envelope);

// What a payment by routing number has in place of a credit account.
struct PaymentRoute {
  RoutingNumber routing = 0;
  Envelope envelope;

  bool operator==(const PaymentRoute&) const = default;
};

// Which calls a key may make. Every key may read, since no call is made once without reading its book.
struct Rights {
  bool pay = true;       // transfers, holds, payments and returns
  bool answer = true;    // ending holds and offers
  bool accounts = true;  // opening accounts, and setting their states

  bool operator==(const Rights&) const = default;
};

struct KeyRights {
  Rights rights;
  std::optional<Amount> max_paid;  // what it may pay or reserve in one window

  bool operator==(const KeyRights&) const = default;
};

bool is_routing_number(RoutingNumber number);  // not zero, and with the right check digit
bool is_name(std::string_view text);           // UTF-8 with no control character; it may be empty
// These two are for a payment by routing number, which has less room for its remittance.
bool is_routed_remittance(std::string_view text);
bool has_valid_texts(const Envelope& envelope, std::string_view end_to_end_id, std::string_view remittance);

}  // namespace keelhold
