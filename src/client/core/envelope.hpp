// Customers' names and account numbers, as only the payer's member and the payee's can read them. Entries are
// never erased, and an intruder in a seat reads them all. docs/auditor/entries.md has the layout.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/runtime.hpp"
#include "protocol/call.hpp"

namespace keelhold {

// A member's customer. An empty text is an absent one.
struct Party {
  static constexpr std::size_t max_account_characters = 34;

  std::string account;  // as that member writes it
  std::string name;     // see is_name()

  bool operator==(const Party&) const = default;
};

struct Parties {
  Party debtor;
  Party creditor;
  std::string ach;  // what else a NACHA entry says: see nacha/payments.hpp

  bool operator==(const Parties&) const = default;
};

// Printable ASCII, with no space at either end. It may be empty.
bool is_customer_account(std::string_view text);
// The creditor has an account, all texts are valid, and they fit an envelope.
bool are_valid(const Parties& parties);
// Whether anything can be sealed for it.
bool is_envelope_key(const PublicKey& key);

// The envelope keys that a gateway holds: its member's present one, and those that it had.
class EnvelopeKeys {
 public:
  struct Loaded {
    std::vector<SigningKey> keys;
    bool may_lack_some = false;  // a read has failed
  };
  using Load = std::function<Loaded()>;

  // `load` runs when a key is first missed, and then at most once a second. So a new key needs no restart.
  EnvelopeKeys(Runtime& runtime, const Digest& ledger, Load load)
      : runtime_(runtime), ledger_(ledger), load_(std::move(load)) {}

  bool has(const PublicKey& key);

  struct Sealing {
    MemberId payer = 0;
    PublicKey payer_key{};
    PublicKey payee_key{};
    KeyDigest call{};  // so that two payments between the same customers look unrelated
  };
  // The same input gives the same bytes. Empty unless the payer's key is held, and both are of use. The
  // parties must be valid.
  Envelope seal(const Sealing& sealing, const MakePayment& payment, const Parties& parties);
  // The envelope is untrusted. It opens only as part of a payment of that payer, from the account, to the
  // routing number and of the amount for which it was sealed.
  std::optional<Parties> open(MemberId payer, const MakePayment& payment);
  // For one that did not open: its key may be among those that could not be read.
  bool may_open_later(const Envelope& envelope) const;

 private:
  // Null unless one of the two is held.
  const Digest* secret_of(const PublicKey& payer_key, const PublicKey& payee_key);
  void look_for(std::initializer_list<PublicKey> keys);

  Runtime& runtime_;
  Digest ledger_;
  Load load_;
  Time next_load_ = Time::min();
  std::map<PublicKey, SigningKey> held_;
  bool may_lack_some_ = false;
  std::set<PublicKey> missed_;
  std::map<std::pair<PublicKey, PublicKey>, Digest> secrets_;  // agreeing on one takes 0.1 ms
};

}  // namespace keelhold
