#include "history/checker.hpp"

namespace keelhold {
namespace {

using Status = OfferResult::Status;

OfferResult failed_by(const Flaw& flaw) {
  return {flaw.kind == Flaw::Kind::unreadable ? Status::unreadable : Status::refused, flaw.cause};
}

}  // namespace

bool Checker::is_attested(const AttestedHeader& attested, Time now) {
  const std::scoped_lock lock(mutex_);
  return verifier_.attests(attested.endorsements, digest_of(attested.header),
                           verifier_.cluster().weak_quorum(), now);
}

std::optional<ObjectContents> Checker::proved_contents(const Offer& offer) const {
  const TreeShape& shape = history_.shape();
  const auto [level, number] = offer.node;
  if (offer.kind > ObjectKind::index) return std::nullopt;
  if (!shape.is_valid(offer.node) || (level == 0) != (offer.kind == ObjectKind::segment)) return std::nullopt;
  if (level > 0 && offer.children.size() != shape.fan_out()) return std::nullopt;
  auto contents =
      level == 0 ? segment_contents(shape, number, offer.entries) : page_contents(offer.node, offer.children);
  const BlockHeader& header = offer.attested.header;
  const u64 whole = header.journal_size >> shape.height(level);
  // The last node of a level may be short of entries. Its root then stands for another shape of tree.
  if (!contents || number >= whole) return std::nullopt;
  const u64 begun = ((header.journal_size - 1) >> shape.height(level)) + 1;
  if (merkle_root_from(contents->id.root, number, begun, offer.path) != header.journal_root)
    return std::nullopt;
  return contents;
}

bool Checker::has_repaired(const ObjectId& id) {
  const std::scoped_lock lock(mutex_);
  return repaired_.contains(id);
}

OfferResult Checker::admit(const Offer& offer, Time now) {
  if (!is_attested(offer.attested, now)) return {Status::unattested};
  std::optional<ObjectContents> contents = proved_contents(offer);
  if (!contents) return {Status::refused, "it is not in the attested journal"};
  const ObjectId id{offer.kind, offer.node, contents->id.root};

  auto copies = reader_.copies(id);
  if (!copies) return {Status::unreadable, copies.error().message};
  const StoredCopy* current = current_copy(*copies);
  if (current != nullptr && history_.check(id)) return {};
  // The copy may have failed its check by being removed meanwhile. A repair would then lie behind a gap.
  if (current != nullptr) {
    copies = reader_.copies(id);
    if (!copies) return {Status::unreadable, copies.error().message};
    current = current_copy(*copies);
  }
  // Otherwise a disk that spoils all that it is given would be filled.
  if (current != nullptr && has_repaired(id))
    return {Status::refused, "it was repaired once under this lease"};

  if (offer.kind == ObjectKind::segment) derive_rows(history_.shape(), *contents);
  if (offer.kind == ObjectKind::index) {
    auto index = history_.index_contents(offer.node, offer.children);
    if (!index) return failed_by(index.error());
    contents = std::move(*index);
  }
  const WriteResult written = writer_.create({id, current != nullptr ? current->name.copy + 1 : 0},
                                             encode_object(history_.shape(), *contents));
  if (!written.is_stored()) return result_of(written);
  const std::scoped_lock lock(mutex_);
  if (current != nullptr) repaired_.insert(id);
  return {};
}

}  // namespace keelhold
