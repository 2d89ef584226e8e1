#pragma once

#include "client/core/replies.hpp"

namespace keelhold {

// Follows an account's back-pointers from the newest entry that an attested read named. Each entry is proved,
// and names the only one that may come next, so a door can neither forge, skip nor reorder any.
class StatementWalk {
 public:
  StatementWalk(AccountId account, const OperationResult& read, BlockHeader header, std::size_t lines_wanted);

  bool is_finished() const { return next_ == no_position || reply_.lines.size() >= lines_wanted_; }
  Position next() const { return next_; }
  u32 page_size() const;
  u64 journal_size() const { return header_.journal_size; }
  std::size_t entries_taken() const { return entries_taken_; }

  // The page may have been asked for when next() was `asked_from`: what has been taken since is passed over.
  // False, and nothing is taken, unless all the rest carries on from next().
  bool take(std::span<const ProvenEntry> page, Position asked_from);
  AccountReply finish();

 private:
  AccountId account_;
  BlockHeader header_;
  std::size_t lines_wanted_;
  Position next_;
  std::size_t entries_taken_ = 0;
  AccountReply reply_;
};

}  // namespace keelhold
