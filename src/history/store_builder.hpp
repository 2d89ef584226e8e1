#pragma once

#include "history/object.hpp"
#include "ledger/journal.hpp"
#include "ledger/open_pages.hpp"

namespace keelhold {

struct EncodedObject {
  ObjectId id;
  Bytes bytes;
  RowSummary summary;
};

// Any thread may call these.
EncodedObject encode_segment(TreeShape shape, const SealedSegment& segment);
EncodedObject encode_page(TreeShape shape, const ClosedPage& page);

// Makes the pages and indexes of a whole journal, for an operator's command that fills a store before the
// cluster runs. It checks nothing: compare pages() with the ledger's.
class StoreBuilder {
 public:
  explicit StoreBuilder(TreeShape shape) : pages_(shape) {}

  // Takes the next segment, once that is stored. Returns what is to be stored after it, in order.
  std::vector<EncodedObject> add(const Digest& root, RowSummary summary);

  const OpenPages& pages() const { return pages_; }

 private:
  OpenPages pages_;
  std::vector<RowSummary> summaries_;  // of pages_.nodes()
};

}  // namespace keelhold
