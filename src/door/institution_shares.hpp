#pragma once

#include <map>

#include "base/allowance.hpp"
#include "base/ids.hpp"
#include "base/signature.hpp"

namespace keelhold {

// Keeps one institution from taking all of a door's time. A fair queue only orders what has been read, and a
// refusal or an empty reply costs about as much as an answer. So a caller that has had its share is not read,
// and what it sends meanwhile waits in its own buffers.
//
// An institution may have a fixed rate, plus somewhat more than the second busiest has, which caps no load
// that is spread. The fixed rate grows while it is wanted and payments are not kept waiting, so one that does
// no harm is soon not capped either. Its keys divide what it asks beyond its share equally. So a quiet
// gateway is not held up for the thieves beside it, and more keys buy no more.
class InstitutionShares {
 public:
  // Counted apart, or a flood of one kind would hold up the same institution's honest use of another.
  enum class Work : u8 { requests, operations, questions };

  // Returns the time before which nothing more should be read from that key.
  Time charge(InstitutionId institution, const PublicKey& key, Work work, u64 amount, Time now);
  bool is_resting(const PublicKey& key, Time now) const;
  void on_payment(bool was_late) { ++(was_late ? late_ : prompt_); }

 private:
  static constexpr std::size_t kinds = 3;
  // Room for a file of some ten thousand transfers at once.
  static constexpr Duration most_saved = 500ms;

  struct Share {
    Allowance common{most_saved};
    std::map<PublicKey, Allowance> beyond;  // the keys that have lately found `common` spent
    u64 asked = 0;                          // since the last review
  };

  void review(Time now);
  void adjust_growth();

  std::map<InstitutionId, std::array<Share, kinds>> shares_;  // of those that have asked lately
  std::map<PublicKey, Time> rests_;
  std::array<u64, kinds> second_busiest_{};  // a second
  u64 growth_percent_ = 100;                 // of the fixed rates
  Time reviewed_at_;
  // Since then.
  u64 late_ = 0;
  u64 prompt_ = 0;
  bool more_was_wanted_ = false;
};

}  // namespace keelhold
