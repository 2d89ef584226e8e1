#include "client/core/receipt.hpp"

#include <set>

#include "base/text.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {
namespace {

// The bytes of a receipt. Its prefix says which kind of entry it has.
template <class Shown>
struct WrittenReceipt {
  static constexpr std::string_view prefix =
      std::is_same_v<Shown, JournalEntry> ? "keelhold-receipt-1:" : "keelhold-receipt-2:";

  Digest cluster{};
  Position position = 0;
  Shown entry;
  MerklePath path;
  AttestedHeader attested;
};

template <class Shown>
std::optional<Receipt> parse_as(std::string_view text) {
  const auto digits = digits_after(WrittenReceipt<Shown>::prefix, text);
  if (!digits) return std::nullopt;
  Bytes bytes(digits->size() / 2);
  if (!from_hex(*digits, bytes)) return std::nullopt;
  const auto written = decode<WrittenReceipt<Shown>>(bytes);
  if (!written) return std::nullopt;
  return Receipt{written->cluster, {written->position, written->entry, written->path}, written->attested};
}

std::optional<Receipt> parse(std::string_view text) {
  if (auto receipt = parse_as<EntryView>(text)) return receipt;
  return parse_as<JournalEntry>(text);
}

template <class Side>
Seal sealed(const std::variant<Seal, OpenSide<Side>>& side) {
  const auto* open = std::get_if<OpenSide<Side>>(&side);
  return open != nullptr ? seal_of(*open) : std::get<Seal>(side);
}

// One leaf's joint proof has the nodes of its path, from left to right. The highest is at either end.
MerklePath path_from(std::span<const Digest> proof, u64 index, u64 tree_size) {
  MerklePath path(proof.size());
  while (!proof.empty()) {
    const u64 left_size = std::bit_floor(tree_size - 1);
    const bool is_left = index < left_size;
    path[proof.size() - 1] = is_left ? proof.back() : proof.front();
    proof = proof.subspan(is_left ? 0 : 1, proof.size() - 1);
    index -= is_left ? 0 : left_size;
    tree_size = is_left ? left_size : tree_size - left_size;
  }
  return path;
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

Receipt sealed_receipt(const Digest& cluster, const EntryPage& page) {
  KEELHOLD_ASSERT(page.entries.size() == 1);
  const auto& [position, view] = page.entries.front();
  return {cluster,
          {position, EntryView{view.head, sealed(view.first), sealed(view.second), view.tail},
           path_from(page.proof, position, page.attested.header.journal_size)},
          page.attested};
}

std::string to_text(const Receipt& receipt) {
  const auto write = [&]<class Shown>(const Shown& entry) {
    const WrittenReceipt<Shown> written{receipt.cluster, receipt.proven.position, entry, receipt.proven.path,
                                        receipt.attested};
    return std::string(WrittenReceipt<Shown>::prefix) + to_hex(encode(written));
  };
  return std::visit(write, receipt.proven.entry);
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
