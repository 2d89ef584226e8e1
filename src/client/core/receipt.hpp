#pragma once

// The proof that the journal holds an entry, for somebody who has nothing but the genesis file.

#include "protocol/feed.hpp"
#include "protocol/proven_entry.hpp"

namespace keelhold {

struct Receipt {
  Digest cluster{};
  ProvenEntry proven;
  AttestedHeader attested;
};

// Its proof has the entry's index, which a recovery may have given another position.
inline Position position_of(const Receipt& receipt, const Cluster& cluster) {
  return cluster.positions().number_of(receipt.proven.position);
}

// Of a verified page with one entry. It shows neither side, and so nothing of either member's volume.
Receipt sealed_receipt(const Digest& cluster, const EntryPage& page);

// One line, without its end. It names the entry's format.
std::string to_text(const Receipt& receipt);

// In the order in which they are looked for.
enum class ReceiptFlaw : u8 {
  malformed,
  other_cluster,
  not_in_journal,
  not_attested,  // too few seats, one twice, a signature or lease that is not genuine, or a replaced warden
  expired,       // all is genuine, but a lease had ended
  premature,     // all is genuine, but a lease cannot have been granted yet
};

std::string_view to_string(ReceiptFlaw flaw);

// Parses `text`, and checks it by the rules that a gateway applies to an answer at time `at`. A thief
// keeps stolen keys, and can date a forgery as it likes, so `at` must be a moment at which the caller itself
// had this very text: never a time that the receipt or its bearer names.
tl::expected<Receipt, ReceiptFlaw> verify_receipt(const Cluster& cluster, std::string_view text, Time at);

// When the first of its leases ends.
Time expiry_of(const Receipt& receipt);

}  // namespace keelhold
