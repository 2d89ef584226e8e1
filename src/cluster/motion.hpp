#pragma once

// A motion is something that m of the n operators must sign, as a file that is passed from one to the next.
// It holds no secret, and all that a signer needs, so it can be read and signed on a machine that has nothing
// else.

#include "cluster/operator_keys.hpp"
#include "disaster/in_force.hpp"
#include "execution/closed_ledger.hpp"
#include "host/images.hpp"
#include "protocol/upgrade.hpp"

namespace keelhold {

// Absent from the founding of a new ledger, and from an earlier release's. It then takes no bytes.
struct StatedTerms {
  std::optional<RecoveryTerms> terms;

  Bytes encoding() const;
  bool decode_from(codec::Reader& reader);
};

// What a founding settles besides the genesis file. Every warden's and agent's configuration is made from it.
struct FoundingSettings {
  static constexpr std::string_view domain = "keelhold/founding-settings";

  std::string plan;     // as to_toml() writes it
  PublicKey console{};  // may ask wardens for their status, and for rebuilds
  StatedTerms recovery;
  // Of a recovery's ClusterDirectory::left_out(), from which members learn what they must pay again.
  std::optional<Digest> left_out;
};

// Brings the motion's own genesis file to life: a machine joins a cluster only on the strength of this.
struct Founding {
  FoundingSettings settings;
  ImageList images;

  // What its genesis file must have as its salt. So the cluster's id, which is all that a machine's owner
  // knows, names one founding, and no other can stand in for it.
  Digest salt() const;
};

// Says that the motion's own genesis file, whose founding was signed, must never be used.
struct FoundingWithdrawal {
  static constexpr std::string_view domain = "keelhold/founding-withdrawal";
};

// Carries a stopped cluster of format 1 over to this release, and approves this release's images.
struct Upgrade {
  UpgradeTerms terms;
  ImageList images;
};

// An operators' order. Its action is decoded, so nobody signs one that cannot be shown.
struct NumberedMotion {
  u64 serial = 0;
  NumberedAction action;

  NumberedCommand command() const { return numbered_command(serial, action); }
};

// A stop order. It has no serial, so it can be signed long before it is needed.
struct StopMotion {
  StopAction action;

  StopCommand command() const { return stop_command(action); }
};

// Either of those, for the officers of a delegation to sign. The root signs every other kind of motion.
struct DelegatedMotion {
  Delegation under;
  std::variant<NumberedMotion, StopMotion> order;

  DelegatedCommand command() const;
};

using Matter = std::variant<NumberedMotion, ImageList, WardenList, FoundingWithdrawal, Founding, Upgrade,
                            StopMotion, Delegation, DelegatedMotion, AddressList, LedgerOpening>;

// The matter as it must be signed while that delegation is in force.
Matter matter_under(const Delegation& in_force, Matter matter);

// An order that changes nothing, and so only keeps every other order from having its serial. The ledger
// journals it as an invalid opening of no accounts.
NumberedMotion order_to_spend(u64 serial);
// The same, to withdraw the opening of a recovered ledger.
NumberedMotion order_to_keep_closed(u64 serial);
bool is_to_keep_closed(const NumberedMotion& order);
bool only_spends_serial(const NumberedMotion& order);

struct Motion {
  Genesis genesis;
  Matter matter;
  std::vector<OperatorSignature> signatures;  // by increasing index

  // Only for one that load_motion() returned, or that was made from a Cluster.
  Cluster cluster() const { return Cluster::from(genesis).value(); }
  // To a reader who knows a cluster, only the keys that its genesis file has too count.
  std::size_t missing(const Cluster* known = nullptr) const;

  bool is_founding() const { return std::holds_alternative<Founding>(matter); }
  // Nothing unless it is a founding that states them.
  std::optional<RecoveryTerms> recovery_terms() const;
  // Only of a founding, an upgrade, or a list of images.
  Approval approval() const;
  // The delegation whose officers sign it. None, if the root does.
  Delegation under() const;
  // Those people: see staff_under().
  Delegation signers() const { return staff_under(genesis, under()); }
  // Each is null unless the matter is such an order, under a delegation or under none.
  const NumberedMotion* numbered() const;
  const StopMotion* stop() const;
  // Only of those two kinds. It has no nonce yet.
  Request request() const;
  // What each operator signs.
  Digest subject() const;
  // Unless that operator has signed already.
  void add(const OperatorSignature& signature);
  void sign(const OperatorKeys& keys);
};

// Fails unless the motion is for `known`, the cluster in `directory`; or founds a recovery of its ledger that
// has not been withdrawn; or withdraws such a founding, or any under the same operators. A recovery may
// name other operators, so it counts only once Motion::missing(&known) is 0.
Expected<> check_concerns(const Motion& motion, const Cluster& known, const std::filesystem::path& directory);

// Whether so many of `known`'s operators are among these that they can sign.
bool keeps_enough_operators(const std::vector<PublicKey>& operators, const Genesis& known);

// Refuses what is malformed. Every signature in what it returns is good.
Expected<Motion> decode_motion(ByteView bytes);

bool looks_like_motion(const std::filesystem::path& file);
// Also refuses a founding whose genesis file was made for another.
Expected<Motion> load_motion(const std::filesystem::path& file);
// Fails unless the file is an upgrade of this cluster that enough operators have signed.
Expected<Motion> load_signed_upgrade(const Digest& cluster, const std::filesystem::path& file);
Expected<> store_motion(const Motion& motion, const std::filesystem::path& file,
                        IfExists if_exists = IfExists::replace);

// For a directory that holds enough operators' keys itself: signs a founding or a list of images, and puts
// it in force there.
Expected<> approve_alone(Motion motion, const ClusterDirectory& directory);

}  // namespace keelhold
