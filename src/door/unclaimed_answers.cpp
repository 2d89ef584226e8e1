#include "door/unclaimed_answers.hpp"

#include "recovery/attestations.hpp"

namespace keelhold {
namespace {

// Some two million transfers.
constexpr std::size_t most_bytes = 64 * mib;
constexpr Duration lifetime = 5s;
constexpr u64 most_blocks = Attestations::headers_kept / 2;

}  // namespace

void UnclaimedAnswers::keep(Unclaimed unclaimed, Time now) {
  const Answer& answer = unclaimed.answer;
  const Arrival arrival{answer.result.request, unclaimed.height, now,
                        sizeof(Arrival) + sizeof(Unclaimed) + std::span(answer.path).size_bytes() +
                            std::span(answer.result.operations).size_bytes()};
  if (!answers_.try_emplace(arrival.request, std::move(unclaimed)).second) return;
  arrivals_.push_back(arrival);
  bytes_ += arrival.bytes;
}

std::optional<UnclaimedAnswers::Unclaimed> UnclaimedAnswers::claim(const Digest& request) {
  const auto found = answers_.find(request);
  if (found == answers_.end()) return std::nullopt;
  Unclaimed claimed = std::move(found->second);
  answers_.erase(found);
  return claimed;
}

void UnclaimedAnswers::trim(Height executed, Time now) {
  const auto must_go = [&](const Arrival& oldest) {
    return bytes_ > most_bytes || oldest.at + lifetime <= now || oldest.height + most_blocks <= executed;
  };
  for (; !arrivals_.empty() && must_go(arrivals_.front()); arrivals_.pop_front()) {
    answers_.erase(arrivals_.front().request);
    bytes_ -= arrivals_.front().bytes;
  }
}

}  // namespace keelhold
