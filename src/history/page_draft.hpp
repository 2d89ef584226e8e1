#pragma once

#include "history/journal_proof.hpp"
#include "protocol/feed.hpp"
#include "protocol/history_messages.hpp"

namespace keelhold {

// A page while its entries are being found. It decides what the member may see of each.
class PageDraft {
 public:
  PageDraft(const PageQuery& query, MemberId member, std::shared_ptr<const AttestedHeader> attested)
      : place_(query.start), member_(member), attested_(std::move(attested)) {}

  // What follows the entries so far.
  const PageStart& place() const { return place_; }
  bool is_empty() const { return entries_.empty(); }
  bool is_full() const { return bytes_ >= EntryPage::full_bytes; }

  // `found` is below the header's size, and has its whole siblings. False if it is not the member's next.
  bool add(FoundEntry found);
  // Unless the page is empty, `prover` has found the peaks at the header's size.
  EntryPage finish(const JournalProver& prover) &&;

 private:
  PageStart place_;
  MemberId member_;
  std::shared_ptr<const AttestedHeader> attested_;
  std::vector<PageEntry> entries_;
  std::vector<MerklePath> paths_;
  std::size_t bytes_ = 0;
  bool has_refused_ = false;
};

}  // namespace keelhold
