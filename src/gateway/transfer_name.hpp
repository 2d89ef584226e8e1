#pragma once

// The ledger gives a transfer its id only with the verdict. Until then it has a name of two numbers.

#include "client/core/call_fetcher.hpp"
#include "client/core/key_file.hpp"

namespace keelhold {

// A bare id has `check` 0. Format 1 named a transfer by its id and its origin. Now `number` is the start of
// its key's digest, and `check` has 54 bits of a hash of the call, and then 10 for its index in the call.
struct TransferName {
  u64 number = 0;
  u64 check = 0;

  bool operator==(const TransferName&) const = default;

  // Of the call's first operation. Each next one's `check` is higher by one.
  static TransferName pending(const KeyDigest& key, bool atomic, std::vector<CallOperation> operations);
  static std::optional<TransferName> parse(std::string_view text);

  KeyPrefix key_prefix() const { return std::bit_cast<KeyPrefix>(number); }
  // Nothing unless it names an operation of this very call.
  std::optional<std::size_t> index_in(const RecordedCall& call) const;
};

std::string to_string(const TransferName& name);

}  // namespace keelhold
