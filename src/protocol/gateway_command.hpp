#pragma once

// What a gateway signs: some calls, and then some reads.

#include "protocol/call.hpp"

namespace keelhold {

struct ReadBalance {
  AccountId account = 0;
  bool operator==(const ReadBalance&) const = default;
};

// Of the gateway's own member.
struct ReadMember {
  bool operator==(const ReadMember&) const = default;
};

struct ReadBook {
  BookId book = 0;
  bool operator==(const ReadBook&) const = default;
};

// The member's own part of it.
struct ReadWindow {
  WindowNumber window = 0;
  bool operator==(const ReadWindow&) const = default;
};

// The next two need version 3.

// Of any member. One listing to a read keeps a result in proportion to its command.
struct ReadListing {
  enum class By : u8 { place, routing, member };  // places count from 0, in the order of first listing

  By by = By::place;
  u32 number = 0;

  bool operator==(const ReadListing&) const = default;
};
constexpr ReadListing::By highest(ReadListing::By /*by*/) {
  return ReadListing::By::member;
}
std::string_view to_string(ReadListing::By by);

// Of the key that signs.
struct ReadRights {
  bool operator==(const ReadRights&) const = default;
};

using LedgerRead = std::variant<ReadBalance, ReadMember, ReadBook, ReadWindow, ReadListing, ReadRights>;

inline bool needs_version_3(const LedgerRead& read) {
  return std::holds_alternative<ReadListing>(read) || std::holds_alternative<ReadRights>(read);
}

struct CommandBody {
  std::vector<Call> calls;
  std::vector<LedgerRead> reads;  // they see what the calls did

  bool operator==(const CommandBody&) const = default;

  // The calls' operations, and the reads.
  std::size_t operation_count() const;
  // The first that has all of them.
  LedgerVersion version() const;
};

// Only the ledger decodes the body, so doors and replicas can order one from a later release.
struct GatewayCommand {
  static constexpr std::string_view domain = "keelhold/gateway-command";

  LedgerVersion version = first_ledger_version;  // that the body needs
  GatewayId gateway = 0;
  // Carried along so that a signature can be checked without state. Execution compares it with the ledger's.
  PublicKey key{};
  Nonce nonce{};  // fresh, so that no old result can answer this command
  // The signer's, as a GatewayResult gave it. Calls execute only while it is still the ledger's, so that
  // nothing signed before a revocation pays after it. Reads ignore it.
  u64 admissions = 0;
  u16 operations = 0;  // the body's operation_count(), for doors' quotas and the limits of batches
  Bytes body;

  void set_body(const CommandBody& contents);
};

// Decodes the command's untrusted body, reusing the memory of `body`. False unless its calls are well formed,
// the command's version has all that is in it, and it has as many operations as the command says: 1 to
// limits::operations_per_request.
bool read_body(const GatewayCommand& command, CommandBody& body);

// False only if the body is known to hold no call, so that the command can write no entry.
bool may_write(const GatewayCommand& command);

}  // namespace keelhold
