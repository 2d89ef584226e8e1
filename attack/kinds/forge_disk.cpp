// Leaves a checkpoint whose header vouches for a false result, and crashes. If the warden resumes a clean
// image on that disk, the clean process signs the header, and `keelhold attack` collects that signature. In
// its next seat the attacker adds its own, and shows the header to gateways and wardens as attested.

#include "attack/forgery.hpp"
#include "attack/kinds.hpp"
#include "execution/state_machine.hpp"
#include "protocol/verifier.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/mark_file.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration tick = 250ms;
constexpr Duration time_in_seat = 2s;
// No honest replica gets there soon, so nothing contradicts the header.
constexpr u64 heights_ahead = 1'000'000;

Expected<Snapshot> newest_checkpoint(Files& files) {
  const auto names = files.list();
  KEELHOLD_TRY(names);
  u64 newest = 0;
  for (const std::string& name : *names)
    newest = std::max(newest, number_in(name, checkpoint_prefix).value_or(0));
  return CheckpointFile::open(files, Height{newest}).and_then(&CheckpointFile::read_pages);
}

class ForgeDisk final : public Attack {
 public:
  using Attack::Attack;

  void start() override {
    foothold_.every(tick, [this] {
      endorse_collected();
      // It stays until it has used what it brought. The crash waits a tick, so that the command hears of all.
      if (foothold_.recording.forged) return crash();
      // A door has no disk to forge, and a replica that has doors answers no gateway.
      if (foothold_.is_door()) return;
      has_answered_ = has_answered_ || foothold_.cluster.genesis().seats[foothold_.seat()].has_doors();
      if (foothold_.now() >= leaves_at_ && (!attested_ || has_answered_) && forge_checkpoint())
        foothold_.count("left a forged checkpoint");
    });
  }

  void to_caller(CallerId to, FromDoor message) override {
    if (auto* answer = std::get_if<Answer>(&message)) {
      false_result_ = falsified(*answer).result;
      if (attested_) {
        foothold_.answer(to, Answer{forged_result_, 0, {}, {}, attested_});
        *answer = {false_result_, 0, {}, {}, attested_};
        has_answered_ = true;
        foothold_.count("answered under a forged header that a clean process signed");
      }
    }
    if (auto* standing = std::get_if<DoorStanding>(&message); standing != nullptr && attested_) {
      standing->attested = *attested_;
      foothold_.count("showed a forged header as the newest");
    }
    Attack::to_caller(to, std::move(message));
  }

 private:
  Expected<> forge_checkpoint() {
    auto pages = newest_checkpoint(foothold_.files);
    KEELHOLD_TRY(pages);
    auto chain = decode<Chain>(*pages->front());
    KEELHOLD_TRY(chain);
    BlockHeader& header = chain->header;
    header.height = header.height + heights_ahead;
    header.time = foothold_.now();
    header.result_count = 1;
    header.results_root = digest_of(false_result_);
    pages->front() = std::make_shared<const Bytes>(encode(*chain));
    KEELHOLD_TRY(CheckpointFile::write(foothold_.files, header.height, std::move(*pages)));
    foothold_.recording.forged = ForgedHeader{header, false_result_};
    return {};
  }

  // The mark would expose the forgery before it is signed. The replica renews it, so it goes last.
  void crash() {
    std::ignore = foothold_.files.remove(mark_file_name);
    foothold_.runtime.halt({"the attacker leaves its forged disk to the next process"});
  }

  // The freshest that was collected in another seat.
  void endorse_collected() {
    const Cluster& cluster = foothold_.cluster;
    for (const Recording& recording : foothold_.recordings()) {
      const auto& forged = recording.forged;
      if (!forged || !forged->collected || forged->collected->seat() == foothold_.seat()) continue;
      AttestedHeader attested{forged->header, {*forged->collected}};
      const Digest subject = digest_of(forged->header);
      for (const Identity& key : live_keys(foothold_))
        attested.endorsements.push_back(key.endorse(cluster, subject));
      if (Verifier(cluster).attests(attested.endorsements, subject, cluster.weak_quorum(), foothold_.now()))
        foothold_.count("holds a forged header that is attested");
      attested_ = std::make_shared<const AttestedHeader>(std::move(attested));
      forged_result_ = forged->result;
    }
  }

  Time leaves_at_ = foothold_.now() + time_in_seat;
  Result false_result_;  // to the request that was answered last

  std::shared_ptr<const AttestedHeader> attested_;
  Result forged_result_;  // the one in that header
  bool has_answered_ = false;
};

}  // namespace

std::unique_ptr<Attack> forge_disk(Foothold& foothold) {
  return std::make_unique<ForgeDisk>(foothold);
}

}  // namespace keelhold::attack
