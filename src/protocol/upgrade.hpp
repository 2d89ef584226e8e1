#pragma once

// What the operators sign to carry a stopped cluster of format 1 over to this release. Its bytes never
// change.

#include "protocol/request.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// A seat's log that the upgrade found intact, and how far its votes reached.
struct UpgradedLog {
  Seat seat = 0;
  Incarnation incarnation;
  u64 file = 0;
  u64 records = 0;

  bool operator==(const UpgradedLog&) const = default;
};

struct UpgradeTerms {
  static constexpr std::string_view domain = "keelhold/upgrade";
  // Far above any successor that an old warden can have made, and within its term.
  static constexpr u64 incarnation_step = 1'000'000;

  BlockHeader last;  // of the old cluster's last block
  std::vector<UpgradedLog> logs;
  Time time;  // when it was proposed
  // The first state of the new format. Its journal also voids the ids that gateways had skipped.
  u64 journal_size = 0;
  Digest journal_root{};
  Digest checkpoint{};  // the digest of its manifest

  Height first_height() const { return last.height + 1; }
  // So no old vote counts.
  Incarnation first_incarnation_of(Seat seat) const { return last.roster.at(seat) + incarnation_step; }
  bool operator==(const UpgradeTerms&) const = default;
};

// What the operators sign to approve a list of images together with settings that have this digest: those of
// a founding, or the terms of an upgrade. No signature on an ordinary list can pass for it.
Digest founding_subject(const Digest& settings, ByteView encoded_images);

// Lies on each first disk that an upgrade writes, since the genesis file says nothing of its state.
struct UpgradeProof {
  UpgradeTerms terms;
  Bytes encoded_images;
  std::vector<OperatorSignature> signatures;
};

bool is_authentic(const Cluster& cluster, const UpgradeProof& proof);

}  // namespace keelhold
