#include "protocol/entry_view.hpp"

#include "base/overloaded.hpp"

namespace keelhold {
namespace {

template <class Side>
using ShownSide = std::variant<Seal, OpenSide<Side>>;

template <class Side>
ShownSide<Side> shown(const OpenSide<Side>& open, bool is_own) {
  if (is_own) return open;
  return seal_of(open);
}

template <class Side>
Seal seal_in(const ShownSide<Side>& side) {
  return std::visit(Overloaded{[](const Seal& seal) { return seal; },
                               [](const OpenSide<Side>& open) { return seal_of(open); }},
                    side);
}

template <class Side>
const Side* side_in(const ShownSide<Side>& side) {
  const auto* open = std::get_if<OpenSide<Side>>(&side);
  return open != nullptr ? &open->side : nullptr;
}

// With defaults for what the view hides.
EntryFrame visible_frame(const EntryView& view) {
  EntryFrame frame{view.head};
  if (const FirstSide* side = view.first_side()) frame.first = *side;
  if (const SecondSide* side = view.second_side()) frame.second = *side;
  return frame;
}

}  // namespace

const FirstSide* EntryView::first_side() const {
  return side_in(first);
}

const SecondSide* EntryView::second_side() const {
  return side_in(second);
}

SequenceNumber EntryView::sequence_of(MemberId member) const {
  return visible_frame(*this).sequence_of(member);
}

std::optional<EntryView> view_of(ByteView entry, std::optional<MemberId> member) {
  const auto frame = frame_of(entry);
  if (!frame) return std::nullopt;
  const DigestHalves salts = salts_of(*frame);
  const ByteView tail = entry.subspan(EntryFrame::encoded_bytes);
  return EntryView{
      frame->head,
      shown(OpenSide<FirstSide>{salts.first, frame->first}, member && frame->head.is_first(*member)),
      shown(OpenSide<SecondSide>{salts.second, frame->second}, member && frame->head.is_second(*member)),
      Bytes(tail.begin(), tail.end())};
}

std::optional<Digest> view_leaf(const EntryView& view) {
  if (!is_format_3(view.head.format) || view.head.length != EntryFrame::encoded_bytes + view.tail.size()) {
    return std::nullopt;
  }
  return sealed_leaf(view.head, seal_in(view.first), seal_in(view.second), view.tail);
}

Expected<Entry> decode_view(const EntryView& view) {
  return decode_entry(visible_frame(view), view.tail);
}

}  // namespace keelhold
