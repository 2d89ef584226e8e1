#pragma once

#include <boost/container/static_vector.hpp>

#include "client/core/envelope.hpp"
#include "protocol/entry.hpp"

namespace keelhold {

// What the index finds an event by.
enum class IndexField : u8 {
  account,
  amount,
  reference,  // these three by text_key()
  end_to_end_id,
  customer,  // either account in an envelope, or `unreadable_envelope`
  signer,
  ended_hold,  // of a capture, void or expiry that took effect
  original,    // that a return claims
  closed_window,
  topic,
};

inline constexpr u64 unreadable_envelope = ~u64{0};

// The values of IndexField::topic.
inline constexpr u64 topic_holds = 0;  // one was placed, or ended
inline constexpr u64 topic_openings = 1;

// Zero only for an empty text. Two texts may share one.
u32 text_key(ByteView text);

// All that the index keeps of one event.
struct IndexedEvent {
  using Keys = boost::container::static_vector<std::pair<IndexField, u64>, 10>;

  // The hashes of the accounts in an envelope. They depend on the keys that the gateway had.
  struct Customers {
    u32 debtor = 0;
    u32 creditor = 0;
    bool are_unreadable = false;

    bool operator==(const Customers&) const = default;
  };

  Position position = 0;
  Time time;
  EntryType type = EntryType::transfer;
  bool is_ok = false;
  bool moves_money = false;
  std::optional<AccountId> debit;
  std::optional<AccountId> credit;  // also the first of an opening, or one that changes its state
  Amount amount = 0;                // an opening's count
  u64 about = 0;  // the hold that it ends, a return's original, or the window that it closes
  std::optional<GatewayId> signer;
  u32 reference = 0;
  u32 end_to_end_id = 0;
  Customers customers;

  bool operator==(const IndexedEvent&) const = default;

  // Without its customers.
  static IndexedEvent of(MemberId member, Position position, const Entry& entry);
  static Customers customers_of(const Entry& entry, EnvelopeKeys& keys);
  // Whether this is what the index must have for that entry.
  bool describes(MemberId member, Position proved_at, const Entry& proved) const;

  bool places_hold() const { return is_ok && type == EntryType::hold; }
  bool ends_hold() const {
    return is_ok && (type == EntryType::capture || type == EntryType::void_hold || type == EntryType::expiry);
  }
  Keys keys() const;
};

// Empty if it has none.
std::string_view end_to_end_id_of(const Entry& entry);

// An event meets it if it has any of these values in that field.
struct IndexTerm {
  IndexField field = IndexField::account;
  std::vector<u64> values;  // in rising order
};

bool meets_all(const IndexedEvent& event, std::span<const IndexTerm> terms);

}  // namespace keelhold
