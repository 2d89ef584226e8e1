#pragma once

// What the releases 607c68a6 (format 1) and 2f7ca2cf (format 2) wrote into their logs and checkpoints. Format
// 2 kept the ledger, the entries and the ordering of format 1, and differs only where that is said.
//
// This folder is a frozen copy of as much of those releases as it takes to read what they stored. Only the
// upgrade links it. Its types and constants describe files that exist, so they are never changed, and it uses
// only those parts of today's code whose bytes can never change either: the codec, hashes, the genesis file,
// leases and block headers.

#include "protocol/result.hpp"

namespace keelhold::format1 {

// 1 or 2. It takes the place of a link's version in the codec, so a `Since<2, T>` is stored and hashed.
using Format = codec::Version;

// For a value that may hold such a field.
template <class T>
Digest digest_in(Format format, const T& value) {
  return digest_of_encoding(T::domain, encode_for(value, format));
}

using Reference = std::array<u8, 16>;
using Nonce = std::array<u8, 16>;

struct Transfer {
  TransferId id = 0;
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
  u64 origin = 0;
};

struct ReadAccount {
  AccountId account = 0;
};

struct ReadNextId {
  u64 padding = 0;
};

enum class GatewayField : u8 { session, session_token, admissions, kept_below, last_origin };
constexpr GatewayField highest(GatewayField /*field*/) {
  return GatewayField::last_origin;
}

struct ReadGateway {
  GatewayField field{};
  u64 padding = 0;
};

struct OpenSession {
  u64 number = 0;
  u64 token = 0;
};

using Operation = std::variant<Transfer, ReadAccount, ReadNextId, ReadGateway, OpenSession>;

struct GatewayOrder {
  static constexpr std::string_view domain = "keelhold/gateway-order";

  GatewayId gateway = 0;
  PublicKey key{};
  Nonce nonce{};
  TransferId floor = 0;
  std::vector<Operation> operations;
  u64 session = 0;  // 0 for a sender without an outbox
  u64 after = 0;
};

struct GatewayRequest {
  GatewayOrder order;
  Signature signature{};
  std::vector<std::array<u8, 16>> tags;
};

struct OpenAccounts {
  InstitutionId institution = 0;
  u32 count = 0;
  Reference reference{};
};

struct FundAccount {
  AccountId account = 0;
  Amount amount = 0;
  Reference reference{};
};

struct AdmitGateway {
  GatewayId gateway = 0;
  InstitutionId institution = 0;
  PublicKey key{};
};

struct RevokeGateway {
  GatewayId gateway = 0;
};

struct SetTime {
  Time not_before;
};

struct OperatorOrder {
  static constexpr std::string_view domain = "keelhold/operator-order";

  u64 serial = 0;
  std::variant<OpenAccounts, FundAccount, AdmitGateway, RevokeGateway, SetTime> action;
};

struct OperatorRequest {
  OperatorOrder order;
  std::vector<OperatorSignature> signatures;
  Nonce nonce{};
};

struct HandoverOrder {
  static constexpr std::string_view domain = "keelhold/handover";

  Seat seat = 0;
  Incarnation from;
  Incarnation to;
  Since<2, PublicKey> first_key;  // of the first process of `to`. No disk that another began ever voted
};

struct HandoverRequest {
  HandoverOrder order;
  Signature signature{};
  SignedWardenList wardens;
};

using Request = std::variant<GatewayRequest, OperatorRequest, HandoverRequest>;

struct LaneId {
  Seat seat = 0;
  u8 slot = 0;

  auto operator<=>(const LaneId&) const = default;
};

struct RunId {
  u64 lease = 0;
  u32 attempt = 0;

  auto operator<=>(const RunId&) const = default;
};

struct Tip {
  LaneId lane;
  RunId run;
  u64 number = 0;
  Digest digest{};

  bool is_beyond(const Tip& other) const { return std::tie(run, number) > std::tie(other.run, other.number); }
  bool operator==(const Tip&) const = default;
};

struct Batch {
  static constexpr std::string_view domain = "keelhold/batch";

  Epoch epoch;
  LaneId lane;
  RunId run;
  u64 number = 0;
  Digest parent{};
  std::vector<Request> requests;
};

struct Block {
  static constexpr std::string_view domain = "keelhold/block";

  Epoch epoch;
  Height height;
  Time time;
  Seat leader = 0;
  Seat deputy = 0;
  std::vector<Tip> tips;

  bool operator==(const Block&) const = default;
};

// PBFT's prepared certificate.
struct Lock {
  View view;
  Block block;
  std::vector<Endorsement> prepares;
};

struct Reservation {
  Epoch epoch;
  View view;
  Height through;
};

struct EnteredView {
  Epoch epoch;
  View view;
};

using OrderingRecord = std::variant<Batch, Reservation, Lock, EnteredView>;

// How far a disk's ordering records reach: the log file that took the last, and their number.
struct VoteMark {
  u64 file = 0;
  u64 records = 0;

  auto operator<=>(const VoteMark&) const = default;
};

struct LogStart {
  Digest cluster{};
  Seat seat = 0;
  Incarnation incarnation;
  Height executed;
  bool unfit = false;  // it may have cast votes that no log holds
  VoteMark mark;       // where the file before ended. Format 2 stored none
  u32 carried = 0;     // so many ordering records are copies, and do not move the mark
  Digest chain{};
  Since<2, PublicKey> first_key;
  Since<2, std::vector<u16>> witnesses;
};

struct Extent {
  u64 offset = 0;
  u32 size = 0;
};

struct LoggedBlock {
  Block block;
  std::vector<Extent> batches;
  Digest chain_before{};
};

using LogRecord = std::variant<LogStart, OrderingRecord, LoggedBlock, Batch>;

enum class Outcome : u8 {
  ok,
  invalid,
  forbidden,
  insufficient_funds,
  // The rest are no verdicts, and are in no entry.
  decided_earlier,
  too_early,
  not_admitted,
  fenced,
};
constexpr Outcome highest(Outcome /*outcome*/) {
  return Outcome::fenced;
}

struct OperationResult {
  Outcome outcome = Outcome::ok;
  Position position = 0;
  u64 value = 0;
  Position newest_entry = no_position;
};

enum class EntryKind : u8 { transfer, void_ids, funding, opening, admission, revocation, set_time };

struct Entry {
  static constexpr std::string_view domain = "keelhold/entry";
  static constexpr std::size_t encoded_bytes = 86;

  EntryKind kind = EntryKind::transfer;
  Outcome outcome = Outcome::ok;
  GatewayId gateway = 0;
  TransferId id = 0;
  AccountId debit = 0;
  AccountId credit = 0;
  Amount amount = 0;
  Reference reference{};
  Time time;
  Position previous_of_debit = no_position;
  Position previous_of_credit = no_position;
  u64 origin = 0;
};

}  // namespace keelhold::format1
