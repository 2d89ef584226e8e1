#include "client/core/receipt.hpp"

#include <set>

#include "base/text.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {
namespace {

constexpr std::string_view prefix = "keelhold-receipt-1:";

std::optional<Receipt> parse(std::string_view text) {
  const auto digits = digits_after(prefix, text);
  if (!digits) return std::nullopt;
  Bytes bytes(digits->size() / 2);
  if (!from_hex(*digits, bytes)) return std::nullopt;
  auto receipt = decode<Receipt>(bytes);
  return receipt ? std::optional(std::move(*receipt)) : std::nullopt;
}

// Only tells why attests() has said no.
ReceiptFlaw explain(Verifier& verifier, const Receipt& receipt, Time at) {
  const Digest subject = digest_of(receipt.attested.header);
  std::set<Seat> seats;
  for (const Endorsement& endorsement : receipt.attested.endorsements) {
    if (!verifier.is_genuine(endorsement, subject) || !seats.insert(endorsement.seat()).second) {
      return ReceiptFlaw::not_attested;
    }
  }
  const auto is_superseded = [&](const Endorsement& one) { return verifier.is_superseded(one.lease); };
  if (std::ranges::any_of(receipt.attested.endorsements, is_superseded)) return ReceiptFlaw::not_attested;
  if (seats.size() < verifier.cluster().weak_quorum()) return ReceiptFlaw::not_attested;
  return at >= expiry_of(receipt) ? ReceiptFlaw::expired : ReceiptFlaw::premature;
}

}  // namespace

std::string to_text(const Receipt& receipt) {
  return std::string(prefix) + to_hex(encode(receipt));
}

std::string_view to_string(ReceiptFlaw flaw) {
  constexpr std::array<std::string_view, 6> names{"malformed",    "other_cluster", "not_in_journal",
                                                  "not_attested", "expired",       "premature"};
  return names[static_cast<std::size_t>(flaw)];
}

tl::expected<Receipt, ReceiptFlaw> verify_receipt(const Cluster& cluster, std::string_view text, Time at) {
  auto receipt = parse(text);
  if (!receipt) return tl::unexpected(ReceiptFlaw::malformed);
  if (receipt->cluster != cluster.id()) return tl::unexpected(ReceiptFlaw::other_cluster);
  const auto& [header, endorsements] = receipt->attested;
  if (!is_included(receipt->proven, header)) return tl::unexpected(ReceiptFlaw::not_in_journal);
  Verifier verifier(cluster);
  if (!verifier.attests(endorsements, digest_of(header), cluster.weak_quorum(), at)) {
    return tl::unexpected(explain(verifier, *receipt, at));
  }
  return std::move(*receipt);
}

Time expiry_of(const Receipt& receipt) {
  Time first = never;
  for (const Endorsement& endorsement : receipt.attested.endorsements) {
    first = std::min(first, endorsement.lease.terms.expires);
  }
  return first;
}

}  // namespace keelhold
