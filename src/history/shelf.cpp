#include "history/shelf.hpp"

#include <charconv>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::string_view dropped_prefix = "dropped-below-";

// A name needs no write or sync of its own, and is never torn. It ends in a checksum.
std::string dropped_name(SegmentNumber end) {
  const Digest checksum = sha256({encode(end)});
  return fmt::format("{}{}-{}", dropped_prefix, end, to_hex(ByteView(checksum).first(4)));
}

}  // namespace

Finding finding_of(const SegmentLayout& layout, ProvenEntry proven) {
  const auto root = merkle_root_from(digest_of(proven.entry), proven.position % layout.entries,
                                     layout.entries, proven.path);
  return {std::move(proven), root};
}

void Shelf::stage(SealedSegment segment) {
  auto staged = std::make_shared<Staged>();
  staged->segment = std::move(segment);
  const std::scoped_lock lock(staged_mutex_);
  staged_.emplace(staged->segment.number, staged);
}

std::shared_ptr<const SegmentImage> Shelf::staged_image(SegmentNumber number) {
  std::unique_lock lock(staged_mutex_);
  if (!staged_.contains(number)) return nullptr;
  const auto staged = staged_.at(number);
  lock.unlock();
  std::call_once(staged->derived, [&] {
    staged->image = std::make_shared<const SegmentImage>(derive_segment(layout_, staged->segment));
    KEELHOLD_ASSERT(staged->image->root == staged->segment.root);
    directory_.add(number, staged->image->spans);
  });
  return staged->image;
}

std::vector<SegmentNumber> Shelf::newest_staged() {
  std::vector<SegmentNumber> numbers;
  const std::scoped_lock lock(staged_mutex_);
  for (auto one = staged_.rbegin(); one != staged_.rend() && numbers.size() < staged_searched; ++one) {
    numbers.push_back(one->first);
  }
  return numbers;
}

Expected<> Shelf::write_staged(SegmentNumber number) {
  const auto image = staged_image(number);
  if (!image) return {};  // staged twice, and written the first time
  KEELHOLD_TRY(write(number, *image));
  std::unique_lock lock(staged_mutex_);
  const auto freed_without_the_lock = staged_.extract(number);
  lock.unlock();
  return {};
}

void Shelf::skim(SegmentNumber number) {
  if (skimmed_.rows() >= most_skimmed_rows) return;
  const auto file = files_.open(segment_name(number));
  if (!file) return;
  if (const auto entries = (*file)->read(0, layout_.entry_bytes()))
    skimmed_.add(number, id_spans_of(*entries));
}

void Shelf::forget_skimmed() {
  skimmed_.forget_below(~SegmentNumber{0});
}

Shelf::Checked Shelf::check(SegmentNumber number, const Digest& root) {
  const auto file = files_.open(segment_name(number));
  if (!file) return {.unreadable = is_unreadable(file)};
  auto entries = (*file)->read(0, layout_.entry_bytes());
  if (!entries) return {.unreadable = is_unreadable(entries)};
  SegmentImage image = derive_segment(layout_, std::make_shared<const Bytes>(std::move(*entries)));
  if (image.root != root) return {};
  directory_.add(number, image.spans);
  const bool intact = (*file)->size() == layout_.file_bytes &&
                      (*file)->read(layout_.entry_bytes(), image.derived.size()) == image.derived &&
                      (*file)->sync();
  return {true, intact ? nullptr : std::make_shared<const SegmentImage>(std::move(image))};
}

Shelf::Checked Shelf::check(SegmentNumber number, const Digest& root,
                            const std::vector<SharedBytes>& slices) {
  Bytes entries;
  entries.reserve(layout_.entry_bytes());
  for (const SharedBytes& part : slices) entries.insert(entries.end(), part->begin(), part->end());
  return check_entries(number, root, std::move(entries));
}

Shelf::Checked Shelf::check(SegmentNumber number, const Digest& root, std::span<const DamagedCopy> copies,
                            std::size_t liars) {
  auto entries = piece_together(layout_, root, copies, liars);
  return entries ? check_entries(number, root, std::move(*entries)) : Checked{};
}

Shelf::Checked Shelf::check_entries(SegmentNumber number, const Digest& root, Bytes entries) {
  SegmentImage image = derive_segment(layout_, std::make_shared<const Bytes>(std::move(entries)));
  if (image.root != root) return {};
  directory_.add(number, image.spans);
  return {true, std::make_shared<const SegmentImage>(std::move(image))};
}

Expected<> Shelf::write(SegmentNumber number, const SegmentImage& image) {
  return write_segment(files_, number, image);
}

void Shelf::remove(const std::vector<SegmentRange>& ranges, SegmentNumber all_below, SegmentNumber recorded) {
  if (all_below > recorded && files_.create(dropped_name(all_below)))
    std::ignore = files_.remove(dropped_name(recorded));
  directory_.forget_below(all_below);
  for (const SegmentRange& range : ranges) {
    // A file that stays, or comes back after a power cut, is found and removed after the next start.
    for (SegmentNumber number = range.first; number < range.end; ++number) {
      std::ignore = files_.remove(segment_name(number));
    }
  }
}

std::optional<SegmentNumber> Shelf::dropped_below(std::string_view name) {
  if (!name.starts_with(dropped_prefix)) return std::nullopt;
  SegmentNumber end = 0;
  std::from_chars(name.data() + dropped_prefix.size(), name.data() + name.size(), end);
  return name == dropped_name(end) ? std::optional(end) : std::nullopt;
}

Expected<SegmentReader> Shelf::open(SegmentNumber number) {
  if (auto image = staged_image(number)) return SegmentReader(layout_, number, std::move(image));
  auto file = files_.open(segment_name(number));
  KEELHOLD_TRY(file);
  return SegmentReader(layout_, number, std::move(*file));
}

Expected<Slice> Shelf::slice(SegmentNumber number, u32 index) {
  return open(number).and_then([&](const SegmentReader& reader) { return reader.slice(index); });
}

Expected<Slice> Shelf::slice_as_is(SegmentNumber number, u32 index) {
  return open(number).map([&](const SegmentReader& reader) { return reader.slice_as_is(index); });
}

Shelf::Findings Shelf::look_up(const Sought& sought, std::vector<SegmentNumber> unsearched) {
  const auto* wanted = std::get_if<VerdictOn>(&sought);
  if (wanted == nullptr) return seek(std::get<ChainFrom>(sought));
  return seek(*wanted, unsearched.empty() ? candidates_for(*wanted) : std::move(unsearched));
}

bool Shelf::prove_into(Findings& findings, Position position) {
  ++findings.effort;
  auto proven = open(position / layout_.entries).and_then([&](const SegmentReader& reader) {
    return reader.prove(position % layout_.entries);
  });
  if (proven) {
    findings.found.push_back(finding_of(layout_, std::move(*proven)));
  } else {
    findings.unreadable = position / layout_.entries;
  }
  return proven.has_value();
}

Shelf::Findings Shelf::seek(const ChainFrom& chain) {
  const std::size_t count = std::min<std::size_t>(chain.count, limits::entries_per_query);
  Findings findings;
  Position next = chain.start;
  while (next != no_position && findings.found.size() < count && prove_into(findings, next)) {
    next = findings.found.back().proven.entry.previous_of(chain.account);
  }
  return findings;
}

std::vector<SegmentNumber> Shelf::candidates_for(const VerdictOn& wanted) {
  for (const SegmentNumber number : newest_staged()) staged_image(number);
  // In this order, so that a file which moves from the one directory to the other meanwhile is not missed.
  const std::vector<SegmentNumber> unchecked = skimmed_.candidates(wanted);
  std::vector<SegmentNumber> candidates = directory_.candidates(wanted);
  for (const SegmentNumber number : unchecked) {
    if (std::ranges::count(candidates, number) == 0) candidates.push_back(number);
  }
  return candidates;
}

Shelf::Findings Shelf::seek(const VerdictOn& wanted, std::vector<SegmentNumber> candidates) {
  Findings findings;
  for (const SegmentNumber number : candidates) {
    if (findings.effort == searched_per_turn) {
      findings.unsearched.assign(candidates.begin() + searched_per_turn, candidates.end());
      break;
    }
    ++findings.effort;
    const auto offset =
        open(number).and_then([&](const SegmentReader& reader) { return reader.find(wanted); });
    if (!offset) {
      findings.unreadable = number;
    } else if (*offset) {
      prove_into(findings, number * layout_.entries + **offset);
      break;
    }
  }
  return findings;
}

}  // namespace keelhold
