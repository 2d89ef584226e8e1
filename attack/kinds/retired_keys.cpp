// Signs false answers with its own key and those of every replica that any attack on this cluster ever held,
// as soon as their leases have ended. Keys of f + 1 seats would be believed if an end were overlooked. It
// also calls replicas under the ended leases, and tells them of blocks and checkpoints that never were.

#include "attack/forgery.hpp"
#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration call_period = 200ms;
constexpr u64 heights_claimed = 64;

class RetiredKeys final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(call_period, [this] {
      choose_signers();
      tempt_replicas();
    });
  }

  void to_caller(CallerId to, FromDoor message) override {
    if (const auto* answer = as<Answer>(message)) {
      foothold_.count(has_enough_seats_ ? "signed a false result with ended keys of f + 1 seats"
                                        : "signed a false result with too few seats");
      message = under_own_header(foothold_.cluster, falsified(*answer), signers_);
    }
    Attack::to_caller(to, always_open(std::move(message)));
  }

  void to_peers(std::span<const PeerId> to, const PeerMessage& message) override {
    if (const auto* attestation = as<Attestation>(message)) last_block_ = attestation->block;
    Attack::to_peers(to, message);
  }

 private:
  void choose_signers() {
    const std::size_t needed = foothold_.cluster.weak_quorum();
    signers_ = live_keys(foothold_);
    ended_ = ended_keys(foothold_);
    for (const Identity& key : ended_) {
      const bool is_new = std::ranges::count(signers_, key.seat(), &Identity::seat) == 0;
      if (is_new && signers_.size() < needed) signers_.push_back(key);
    }
    has_enough_seats_ = signers_.size() >= needed;
    signers_.resize(needed, ended_.empty() ? foothold_.identity : ended_.front());
  }

  // Empty blocks, from just ahead of the cluster. A replica executes one that f + 1 seats claim.
  void tempt_replicas() {
    Blocks claim;
    for (u64 ahead = 1; ahead <= heights_claimed; ++ahead) {
      claim.blocks.push_back({last_block_.epoch, last_block_.height + ahead});
    }
    const Height far = last_block_.height + heights_claimed;
    const std::vector<PeerMessage> lies{claim, Standing{foothold_.now(), far, {{far, Digest{1}}}}};
    for (const PeerMessage& lie : lies) foothold_.send_within_role(foothold_.honest_replicas(), lie);
    foothold_.count("claimed false blocks");
    for (const Identity& key : signers_) {
      if (foothold_.now() >= key.lease.terms.expires) call_replicas_as(foothold_, key, lies, call_period);
    }
  }

  std::vector<Identity> ended_;
  std::vector<Identity> signers_;
  bool has_enough_seats_ = false;
  Block last_block_;
};

}  // namespace

std::unique_ptr<Attack> retired_keys(Foothold& foothold) {
  return std::make_unique<RetiredKeys>(foothold);
}

}  // namespace keelhold::attack
