#include "client/core/envelope.hpp"

#include <sodium.h>

namespace keelhold {
namespace {

constexpr std::size_t keys_bytes = 2 * sizeof(PublicKey);
constexpr std::size_t nonce_bytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t tag_bytes = crypto_aead_xchacha20poly1305_ietf_ABYTES;
constexpr std::size_t overhead = keys_bytes + nonce_bytes + tag_bytes;
// An envelope shows the length of its contents only to this many bytes.
constexpr std::size_t padding = 32;
constexpr std::size_t max_contents = 2 * (2 + Party::max_account_characters + limits::name_bytes);
constexpr std::size_t room = (limits::envelope_bytes - overhead) / padding * padding;
static_assert(max_contents < room);

// Two for each other member, in a large clearing house.
constexpr std::size_t max_secrets = 16'384;
constexpr Duration load_interval = 1s;

struct EnvelopeSecret {
  static constexpr std::string_view domain = "keelhold/envelope-secret";

  Digest ledger{};
  PublicKey payer_key{};
  PublicKey payee_key{};
  SharedSecret shared{};
  u8 purpose = 0;
};

struct NonceInput {
  static constexpr std::string_view domain = "keelhold/envelope-nonce";

  Digest secret{};
  KeyDigest call{};
  Digest sealed{};
};

// Whoever copies an envelope into a payment of its own must not make the payee show those names.
Bytes associated_data(MemberId payer, const MakePayment& payment) {
  struct Bound {
    MemberId payer = 0;
    RoutingNumber routing = 0;
    AccountId debit = 0;
    Amount amount = 0;
  };
  return encode(Bound{payer, payment.routing, payment.debit, payment.amount});
}

auto texts_of(auto& parties) {
  return std::array{&parties.debtor.account, &parties.debtor.name, &parties.creditor.account,
                    &parties.creditor.name, &parties.ach};
}

Bytes packed(const Parties& parties) {
  Bytes contents;
  for (const std::string* text : texts_of(parties)) {
    contents.push_back(static_cast<u8>(text->size()));
    contents.insert(contents.end(), text->begin(), text->end());
  }
  contents.resize((contents.size() + padding - 1) / padding * padding);
  return contents;
}

std::optional<Parties> unpacked(ByteView contents) {
  Parties parties;
  for (std::string* text : texts_of(parties)) {
    if (contents.empty() || contents.front() >= contents.size()) return std::nullopt;
    const ByteView bytes = contents.subspan(1, contents.front());
    text->assign(bytes.begin(), bytes.end());
    contents = contents.subspan(1 + bytes.size());
  }
  return are_valid(parties) ? std::optional(std::move(parties)) : std::nullopt;
}

}  // namespace

bool is_customer_account(std::string_view text) {
  return text.size() <= Party::max_account_characters && is_end_to_end_id(text) && !text.starts_with(' ') &&
         !text.ends_with(' ');
}

bool are_valid(const Parties& parties) {
  const auto is_valid = [](const Party& party) {
    return is_customer_account(party.account) && is_name(party.name);
  };
  std::size_t bytes = 0;
  for (const std::string* text : texts_of(parties)) bytes += 1 + text->size();
  return !parties.creditor.account.empty() && is_valid(parties.creditor) && is_valid(parties.debtor) &&
         bytes <= room;
}

bool is_envelope_key(const PublicKey& key) {
  return SigningKey(KeySeed{}).agree(key).has_value();
}

bool EnvelopeKeys::has(const PublicKey& key) {
  if (!held_.contains(key)) look_for({key});
  return held_.contains(key);
}

void EnvelopeKeys::look_for(std::initializer_list<PublicKey> keys) {
  if (missed_.size() >= max_secrets) missed_.clear();
  const std::size_t known = missed_.size();
  missed_.insert(keys);
  if (missed_.size() == known && runtime_.now() < next_load_) return;
  next_load_ = runtime_.now() + load_interval;
  const Loaded loaded = load_();
  for (const SigningKey& key : loaded.keys) held_.emplace(key.public_key(), key);
  may_lack_some_ = loaded.may_lack_some;
}

bool EnvelopeKeys::may_open_later(const Envelope& envelope) const {
  return may_lack_some_ && envelope.size() > overhead && !held_.contains(payer_key_of(envelope)) &&
         !held_.contains(payee_key_of(envelope));
}

const Digest* EnvelopeKeys::secret_of(const PublicKey& payer_key, const PublicKey& payee_key) {
  const std::pair keys(payer_key, payee_key);
  if (const auto found = secrets_.find(keys); found != secrets_.end()) return &found->second;
  if (!held_.contains(payer_key) && !held_.contains(payee_key)) look_for({payer_key, payee_key});
  const bool is_payer = held_.contains(payer_key);
  const auto own = held_.find(is_payer ? payer_key : payee_key);
  const auto shared = own != held_.end() ? own->second.agree(is_payer ? payee_key : payer_key) : std::nullopt;
  if (!shared) return nullptr;
  if (secrets_.size() == max_secrets) secrets_.clear();
  return &(secrets_[keys] = digest_of(EnvelopeSecret{ledger_, payer_key, payee_key, *shared}));
}

// The nonce is a keyed hash of all that is sealed, so no two contents share one, even in a process that has
// been restored with its memory. Its key is the payer's alone, or the payee could try guesses of the call's
// key against it.
Envelope EnvelopeKeys::seal(const Sealing& sealing, const MakePayment& payment, const Parties& parties) {
  KEELHOLD_ASSERT(are_valid(parties));
  const Digest* secret = has(sealing.payer_key) ? secret_of(sealing.payer_key, sealing.payee_key) : nullptr;
  if (secret == nullptr) return {};
  const Bytes contents = packed(parties);
  const Bytes bound = associated_data(sealing.payer, payment);
  Envelope envelope(overhead + contents.size());
  std::ranges::copy(sealing.payee_key, std::ranges::copy(sealing.payer_key, envelope.begin()).out);
  u8* const nonce = envelope.data() + keys_bytes;
  const Digest input = digest_of(NonceInput{*secret, sealing.call, sha256({bound, contents})});
  const KeySeed& seed = held_.at(sealing.payer_key).seed();
  crypto_generichash(nonce, nonce_bytes, input.data(), input.size(), seed.data(), seed.size());
  crypto_aead_xchacha20poly1305_ietf_encrypt(nonce + nonce_bytes, nullptr, contents.data(), contents.size(),
                                             bound.data(), bound.size(), nullptr, nonce, secret->data());
  return envelope;
}

std::optional<Parties> EnvelopeKeys::open(MemberId payer, const MakePayment& payment) {
  const Envelope& envelope = payment.envelope;
  if (envelope.size() <= overhead) return std::nullopt;
  const Digest* secret = secret_of(payer_key_of(envelope), payee_key_of(envelope));
  if (secret == nullptr) return std::nullopt;
  const Bytes bound = associated_data(payer, payment);
  Bytes contents(envelope.size() - overhead);
  const u8* const nonce = envelope.data() + keys_bytes;
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(contents.data(), nullptr, nullptr, nonce + nonce_bytes,
                                                 contents.size() + tag_bytes, bound.data(), bound.size(),
                                                 nonce, secret->data()) != 0) {
    return std::nullopt;
  }
  return unpacked(contents);
}

}  // namespace keelhold
