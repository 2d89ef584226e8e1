#include "history/store_builder.hpp"

namespace keelhold {
namespace {

EncodedObject encoded(TreeShape shape, const ObjectContents& contents) {
  return {contents.id, encode_object(shape, contents), contents.summary()};
}

}  // namespace

EncodedObject encode_segment(TreeShape shape, const SealedSegment& segment) {
  std::optional<ObjectContents> contents =
      segment_contents(shape, segment.number, *segment.entries, segment.tree.get());
  KEELHOLD_ASSERT(contents && contents->id.root == segment.root);
  derive_rows(shape, *contents);
  return encoded(shape, *contents);
}

EncodedObject encode_page(TreeShape shape, const ClosedPage& page) {
  return encoded(shape, page_contents(page.node.id, page.children));
}

std::vector<EncodedObject> StoreBuilder::add(const Digest& root, RowSummary summary) {
  const TreeShape shape = pages_.shape();
  std::vector<EncodedObject> objects;
  summaries_.push_back(std::move(summary));
  for (const ClosedPage& page : pages_.add(root)) {
    objects.push_back(encode_page(shape, page));
    ObjectContents index = page_contents(page.node.id, page.children);
    derive_rows(index, std::span(summaries_).last(shape.fan_out()));
    summaries_.resize(summaries_.size() - shape.fan_out());
    summaries_.push_back(objects.emplace_back(encoded(shape, index)).summary);
  }
  return objects;
}

}  // namespace keelhold
