#pragma once

#include <map>

#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"
#include "history/checker.hpp"
#include "history/file_store.hpp"
#include "history/store_builder.hpp"
#include "protocol/entry.hpp"

namespace keelhold::history_test {

// Random entries of both formats and many lengths. It keeps its own plain tree and its own list of who has
// which number, so that tests do not rest on the code that they test.
struct MixedJournal {
  static constexpr u64 accounts = 12;

  explicit MixedJournal(u8 segment_bits, u32 book_count = 5)
      : test({.segment_bits = segment_bits}), books(book_count) {}

  void grow_to(u64 size) {
    while (entries.size() < size) {
      const Bytes& entry = entries.emplace_back(next_entry());
      tree.append(entry_leaf(entry));
    }
  }

  SealedSegment segment(SegmentNumber number) const {
    Bytes bytes;
    for (const Bytes& entry :
         std::span(entries).subspan(number << shape.segment_bits(), shape.segment_entries()))
      bytes.insert(bytes.end(), entry.begin(), entry.end());
    return {number, node({0, number}).root, std::make_shared<const Bytes>(std::move(bytes))};
  }

  TreeNode node(NodeId id) const { return {id, tree.level(shape.height(id.level)).at(id.number)}; }
  SegmentNumber sealed() const { return entries.size() >> shape.segment_bits(); }

  AttestedHeader attested() const {
    return test.attest({.journal_size = tree.size(), .journal_root = tree.root()});
  }

  Offer offer(ObjectKind kind, NodeId id) const {
    Offer made{kind, id, {}, {}, tree.path(id.number << shape.height(id.level)), attested()};
    made.path.erase(made.path.begin(), made.path.begin() + shape.height(id.level));
    if (id.level == 0) made.entries = *segment(id.number).entries;
    while (id.level > 0 && made.children.size() < shape.fan_out())
      made.children.push_back(node(shape.child(id, made.children.size())).root);
    return made;
  }

  // Stores every sealed segment, page and index.
  void fill(StoreWriter& store) const {
    StoreBuilder builder(shape);
    for (SegmentNumber number = 0; number < sealed(); ++number) {
      const EncodedObject object = encode_segment(shape, segment(number));
      KEELHOLD_ASSERT(store.create({object.id}, object.bytes).is_stored());
      for (const EncodedObject& above : builder.add(object.id.root, object.summary))
        KEELHOLD_ASSERT(store.create({above.id}, above.bytes).is_stored());
    }
  }

  OpenPages pages() const {
    OpenPages open(shape);
    while (open.sealed() < sealed()) open.add(node({0, open.sealed()}).root);
    return open;
  }

  fakes::TestCluster test;
  TreeShape shape{test.cluster()};
  u32 books;
  fakes::Random random{7};
  std::vector<Bytes> entries;
  MerkleTree tree;
  std::map<Stream, std::vector<Position>> takers;  // of each stream's numbers, from 1
  std::map<AccountId, std::vector<Position>> statements;

 private:
  u64 take(Stream stream, u64 count = 1) {
    std::vector<Position>& taken = takers[stream];
    taken.insert(taken.end(), count, entries.size());
    return taken.size() - count + 1;
  }

  Position put_on_statement(AccountId account) {
    std::vector<Position>& statement = statements[account];
    statement.push_back(entries.size());
    return statement.size() > 1 ? statement[statement.size() - 2] : no_position;
  }

  Bytes next_entry() {
    const auto book = static_cast<u32>(random.below(books));
    const u64 voided = random.percent(5) ? random.between(1, 9) : 0;
    const u64 id = take({Stream::Kind::book, book}, std::max<u64>(voided, 1));
    const AccountId debit = random.below(accounts);
    const AccountId credit = (debit + random.between(1, accounts - 1)) % accounts;
    const Position of_debit = voided > 0 ? no_position : put_on_statement(debit);
    const Position of_credit = voided > 0 ? no_position : put_on_statement(credit);
    if (random.percent(40)) {
      return encode(JournalEntry{voided > 0 ? EntryKind::void_ids : EntryKind::transfer,
                                 Outcome::ok,
                                 book,
                                 id,
                                 debit,
                                 credit,
                                 std::max<u64>(voided, 1),
                                 random.bytes<16>(),
                                 {},
                                 of_debit,
                                 of_credit});
    }
    const bool by_payee = random.percent(20);
    EntryFrame frame{.head = {.type = static_cast<u8>(voided > 0 ? EntryType::void_ids : EntryType::transfer),
                              .flags = static_cast<u8>(3 | (by_payee ? EntryHead::first_is_payee : 0)),
                              .first_member = 4'000'000'000U + static_cast<u32>(debit % 3),
                              .second_member = 4'000'000'000U + static_cast<u32>(credit % 3),
                              .debit = debit,
                              .credit = credit,
                              .amount = std::max<u64>(voided, 1),
                              .reference = random.bytes<16>()},
                     .first = {.previous = by_payee ? of_credit : of_debit,
                               .book = book,
                               .id = id,
                               .count = static_cast<u16>(voided > 0 ? 0 : 1)},
                     .second = {.previous = by_payee ? of_debit : of_credit}};
    frame.first.sequence = take({Stream::Kind::feed, frame.head.first_member});
    if (debit % 3 != credit % 3) frame.second.sequence = take({Stream::Kind::feed, frame.head.second_member});
    const u64 tail =
        random.one_of<u64>({0, 0, 0, random.below(60), max_entry_bytes - EntryFrame::encoded_bytes});
    frame.head.length = static_cast<u16>(EntryFrame::encoded_bytes + tail);
    Bytes bytes = encode(frame);
    while (bytes.size() < frame.head.length) bytes.push_back(static_cast<u8>(random.between(1, 255)));
    return bytes;
  }
};

}  // namespace keelhold::history_test
