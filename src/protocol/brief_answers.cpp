#include "protocol/brief_answers.hpp"

#include <bitset>

namespace keelhold {
namespace {

// Every sound answer's are. It bounds what a hostile door can make a caller keep and copy.
bool are_remembered(std::span<const Endorsement> endorsements) {
  std::bitset<limits::seats> seats;
  for (const Endorsement& one : endorsements) {
    if (one.seat() >= limits::seats || seats[one.seat()]) return false;
    if (encoded_size(one.lease.terms.wardens) > limits::warden_list_bytes) return false;
    seats.set(one.seat());
  }
  return true;
}

}  // namespace

void AnswerShortener::prepare(const std::shared_ptr<const AttestedHeader>& attested) {
  attested_ = attested;
  brief_.reset();
  if (!are_remembered(attested->endorsements)) return;
  BriefAttestation brief{attested->header};
  for (const Endorsement& one : attested->endorsements) {
    NumberedLease& last = leases_[one.seat()];
    if (last.number == 0 || last.lease != one.lease) last = {one.lease, last.number + 1};
    brief.signatures.push_back({one.seat(), one.signature});
  }
  brief_ = std::make_shared<const BriefAttestation>(std::move(brief));
}

FromDoor AnswerShortener::shorten(Answer answer, Shown& shown) {
  if (answer.attested != attested_) prepare(answer.attested);
  if (!brief_) return answer;
  bool knows_all = true;
  for (const BriefAttestation::SeatSignature& one : brief_->signatures) {
    const u32 number = leases_[one.seat].number;
    knows_all = std::exchange(shown[one.seat], number) == number && knows_all;
  }
  if (!knows_all) return answer;
  return BriefAnswer{std::move(answer.result), answer.index, std::move(answer.path), std::move(answer.stages),
                     brief_};
}

FromDoor AnswerRestorer::restore(FromDoor message) {
  if (const auto* whole = std::get_if<Answer>(&message);
      whole && are_remembered(whole->attested->endorsements)) {
    for (const Endorsement& one : whole->attested->endorsements) leases_[one.seat()] = one.lease;
  }
  auto* brief = std::get_if<BriefAnswer>(&message);
  if (brief == nullptr) return message;
  const std::span signatures(brief->attested->signatures);
  AttestedHeader attested{brief->attested->header};
  attested.endorsements.reserve(std::min(signatures.size(), limits::seats));
  for (const auto& [seat, signature] : signatures.first(std::min(signatures.size(), limits::seats))) {
    if (const auto lease = leases_.find(seat); lease != leases_.end())
      attested.endorsements.push_back({lease->second, signature});
  }
  return Answer{std::move(brief->result), brief->index, std::move(brief->path), std::move(brief->stages),
                std::make_shared<const AttestedHeader>(std::move(attested))};
}

}  // namespace keelhold
