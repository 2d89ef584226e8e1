#include "history/tail_checker.hpp"

#include "history/entries.hpp"

namespace keelhold {
namespace {

using Status = OfferResult::Status;

// A few seconds of a bucket's time.
constexpr int parts_checked_per_offer = 96;

}  // namespace

OfferResult TailChecker::admit(const TailOffer& offer, Time now) {
  const std::scoped_lock lock(mutex_);
  if (now >= last_offer_ && now < last_offer_ + min_gap) return {Status::refused, "the last came just now"};
  last_offer_ = now;
  const auto& [header, endorsements] = offer.top.attested;
  if (!verifier_.attests(endorsements, digest_of(header), verifier_.cluster().weak_quorum(), now))
    return {Status::unattested, "too few seats attest it"};
  const std::optional<Journal> journal = proved_journal(offer);
  if (!journal) return {Status::refused, "it is not the attested journal's tail"};
  if (journal->size() < stored_to_) return {};

  const auto first = fill_to(*journal, journal->size(), stored_to_.value_or(journal->size()));
  if (!first) return first.error();
  if (!stored_to_ || checked_from_ <= journal->tail_start()) checked_from_ = *first;
  stored_to_ = journal->size();
  for (int count = 0; count < parts_checked_per_offer && checked_from_ > journal->tail_start(); ++count) {
    const auto earlier = fill_to(*journal, checked_from_, checked_from_);
    if (!earlier) return earlier.error();
    checked_from_ = *earlier;
  }
  return {};
}

std::optional<Journal> TailChecker::proved_journal(const TailOffer& offer) const {
  const TreeShape shape(verifier_.cluster());
  const BlockHeader& header = offer.top.attested.header;
  const u64 count = header.journal_size % shape.segment_entries();
  auto pages = OpenPages::restore(shape, header.journal_size >> shape.segment_bits(), offer.top.open_roots);
  if (!pages || count == 0 || !split_entries(offer.entries, count)) return std::nullopt;
  Journal journal(std::move(*pages));
  journal.append(offer.entries);
  if (journal.root() != header.journal_root) return std::nullopt;
  return journal;
}

TailPart TailChecker::part_of(const Journal& journal, u64 first, u64 end) const {
  return {verifier_.cluster().id(),
          first,
          end,
          journal.pages().root(journal.tail_tree().root(end - journal.tail_start())),
          {std::to_address(journal.entry(first).begin()), std::to_address(journal.entry(end - 1).end())}};
}

tl::expected<u64, OfferResult> TailChecker::fill_to(const Journal& journal, u64 end, u64 through) {
  const auto last = last_tail_part(reader_, journal.tail_start(), through, [&](const TailPart& part) {
    return part.first >= journal.tail_start() && part == part_of(journal, part.first, part.end);
  });
  if (!last) return tl::unexpected(OfferResult{Status::unreadable, last.error().message});
  if (*last && (*last)->end == end) return (*last)->first;
  const u64 first = *last ? (*last)->end : journal.tail_start();
  const WriteResult written = store_tail_part(part_of(journal, first, end), writer_, reader_);
  if (!written.is_stored()) return tl::unexpected(result_of(written));
  return first;
}

}  // namespace keelhold
