#pragma once

// The rules of money in format 1, for replaying the last blocks of a stopped cluster. Speed does not matter.

#include <map>
#include <set>

#include "format1/records.hpp"

namespace keelhold::format1 {

// The tree over whole entries' encodings, back to back.
MerkleTree tree_of(ByteView entries);

struct Journal {
  u64 segment_entries = 0;
  MerkleTree segment_roots;               // of those from `paged` on
  Bytes tail;                             // the entries after the last sealed segment
  MerkleTree tail_tree;                   // over those
  std::map<SegmentNumber, Bytes> sealed;  // since the checkpoint
  // A checkpoint of format 2 has only the top of the tree over its segments: the roots in its open pages.
  SegmentNumber paged = 0;
  std::vector<Digest> open_pages;
  // Of the largest whole subtrees over all sealed segments, by their number of segments.
  std::map<u64, Digest> peaks;

  SegmentNumber segments() const { return paged + segment_roots.size(); }
  u64 size() const { return segments() * segment_entries + tail_tree.size(); }
  Digest root() const;
  Position append(const Entry& entry);
};

struct Account {
  Amount balance = 0;
  Position newest_entry = no_position;
  InstitutionId institution = 0;
};

struct Gateway {
  PublicKey key{};
  InstitutionId institution = 0;
  bool revoked = false;
  TransferId floor = 1;    // every lower id has a verdict, or is void
  TransferId next_id = 1;  // no id from here on has
  u64 session = 1;
  u64 session_token = 0;  // 0 once the session has ended
  u64 admissions = 0;
  TransferId kept_below = 0;  // above the id of the last payment from an outbox, or 0
  u64 last_origin = 0;        // of that payment
};

struct Ledger {
  std::vector<Account> accounts;
  std::vector<Gateway> gateways;
  std::vector<std::set<TransferId>> spent;  // for each gateway, its ids with a verdict from the floor on
  Journal journal;
  Amount money = 0;
  u64 next_serial = 1;
  u64 era = 0;

  // Reads the ledger's part of a checkpoint's pages.
  static std::optional<Ledger> read(u64 segment_entries, codec::Reader& pages, Format format);

  std::vector<OperationResult> execute(const GatewayOrder& order, Time time);
  OperationResult execute(const OperatorOrder& order, Time time);
  // Writes an entry for each run of ids below `floor` that have no verdict.
  void raise_floor(GatewayId number, TransferId floor, Time time);
};

}  // namespace keelhold::format1
