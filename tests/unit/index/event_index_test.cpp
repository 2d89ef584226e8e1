#include "index/event_index.hpp"

#include <gtest/gtest.h>
#include <sqlite3.h>

#include <fstream>
#include <random>

#include "base/files.hpp"

namespace keelhold {
namespace {

using enum EventIndex::Order;

constexpr u64 run_events = EventIndex::run_events;
constexpr u64 feed_events = run_events + 1000;
constexpr Digest feed{1};

// Account 0 is in half of the payments. The clock runs ahead for some events, and is then set back.
std::vector<IndexedEvent> invent(u64 count) {
  std::mt19937_64 random(count);
  std::vector<IndexedEvent> events;
  for (u64 number = 0; number < count; ++number) {
    const bool is_ok = random() % 10 != 0;
    const bool is_ahead = number >= 40'000 && number < 41'000;
    events.push_back({.position = 3 * number,
                      .time = Time{1s * static_cast<int>(number / 7 + (is_ahead ? 2000 : 0))},
                      .is_ok = is_ok,
                      .moves_money = is_ok,
                      .debit = 2 * (random() % 2 * (random() % 20'000)),
                      .credit = 1 + 2 * (random() % 500),
                      .amount = 1 + random() % 1000,
                      .end_to_end_id = static_cast<u32>(1 + number % 50'000)});
  }
  return events;
}

class EventIndexes : public testing::Test {
 protected:
  EventIndexes() { EXPECT_NE(::mkdtemp(directory.data()), nullptr); }
  ~EventIndexes() override { std::filesystem::remove_all(directory); }

  std::filesystem::path path() const { return directory + "/index"; }

  // From where the file ends, in pages that end anywhere in a block.
  EventIndex fill() {
    EventIndex index = EventIndex::open(path(), feed).value();
    while (index.size() < events.size()) {
      const u64 first = index.size();
      const auto page = std::span(events).subspan(first, std::min<u64>(777, events.size() - first));
      EXPECT_TRUE(index.append(page, [&](std::size_t place) { return FeedCursor{first + place + 1}; }));
    }
    EXPECT_TRUE(index.save());
    return index;
  }

  std::vector<SequenceNumber> expected(const EventRange& range, std::span<const IndexTerm> terms) const {
    std::vector<SequenceNumber> found;
    for (SequenceNumber sequence = range.after + 1; sequence <= range.last; ++sequence) {
      if (meets_all(events[sequence - 1], terms)) found.push_back(sequence);
    }
    return found;
  }

  // In steps of a few blocks.
  Expected<std::vector<SequenceNumber>> found(const EventIndex& index, EventRange range,
                                              std::span<const IndexTerm> terms,
                                              EventIndex::Order order) const {
    std::vector<SequenceNumber> all;
    const auto take = [&](SequenceNumber sequence, const IndexedEvent& event) {
      EXPECT_EQ(event, events.at(sequence - 1));
      all.push_back(sequence);
      return true;
    };
    while (!range.is_empty()) {
      const auto rest = index.scan(range, terms, order, take, 50);
      KEELHOLD_TRY(rest);
      range = *rest;
    }
    if (order == newest_first) std::ranges::reverse(all);
    return all;
  }

  void tamper(const char* sql) const {
    sqlite3* database = nullptr;
    sqlite3_open(path().c_str(), &database);
    EXPECT_EQ(sqlite3_exec(database, sql, nullptr, nullptr, nullptr), SQLITE_OK) << sql;
    sqlite3_close(database);
  }

  std::string directory = testing::TempDir() + "index-XXXXXX";
  std::vector<IndexedEvent> events = invent(feed_events);
};

TEST_F(EventIndexes, FindWhatReadingEveryEventFinds) {
  const EventIndex index = fill();
  const std::vector<std::vector<IndexTerm>> questions{
      {},
      {{IndexField::end_to_end_id, {15'600}}},
      {{IndexField::end_to_end_id, {1, 257, 49'999, 70'000}}},
      {{IndexField::amount, {17}}, {IndexField::account, {0}}},
      {{IndexField::account, {17}}},
      {{IndexField::reference, {17}}}};
  for (const auto& terms : questions) {
    for (const EventRange range :
         {EventRange{0, feed_events}, {255, run_events}, {256, run_events + 1}, {9, 9}}) {
      EXPECT_EQ(found(index, range, terms, oldest_first), expected(range, terms));
      EXPECT_EQ(found(index, range, terms, newest_first), expected(range, terms));
    }
  }
  EXPECT_EQ(expected({0, feed_events}, questions[1]), (std::vector<SequenceNumber>{15'600, 65'600}));
}

TEST_F(EventIndexes, AddUpBusyAccountsAndQuietOnes) {
  const EventIndex index = fill();
  for (const AccountId account : {AccountId{0}, AccountId{1}, events[5].debit.value(), AccountId{1 << 20}}) {
    for (const EventRange range :
         {EventRange{0, feed_events}, {0, run_events}, {1, feed_events}, {0, run_events - 1}}) {
      Turnover right;
      for (u64 place = range.after; place < range.last; ++place) {
        const IndexedEvent& event = events[place];
        if (event.is_ok && event.credit == account) right.add({.credits = 1, .credited = {event.amount}});
        if (event.is_ok && event.debit == account) right.add({.debits = 1, .debited = {event.amount}});
      }
      EXPECT_EQ(index.turnover(account, range), right) << account;
    }
  }
}

TEST_F(EventIndexes, EndAPeriodAfterItsLastEventEvenIfTheClockWasSetBack) {
  const EventIndex index = fill();
  EXPECT_EQ(index.last_before(Time{}, feed_events), 0U);
  EXPECT_EQ(index.last_before(Time{100s}, feed_events), 700U);
  EXPECT_EQ(index.last_before(Time{100s}, 650), 650U);
  EXPECT_EQ(index.last_before(Time{5800s}, feed_events), 40'000U);
  EXPECT_EQ(index.last_before(Time{6000s}, feed_events), 42'000U);
  EXPECT_EQ(index.last_before(never, feed_events), feed_events);
}

TEST_F(EventIndexes, GoOnFromTheirLastWholeBlock) {
  const std::vector<IndexedEvent> all = events;
  for (const u64 count : {u64{255}, u64{600}, run_events - 1, run_events, feed_events}) {
    events.assign(all.begin(), all.begin() + static_cast<std::ptrdiff_t>(count));
    const EventIndex before = fill();
    EXPECT_EQ(EventIndex::open(path(), feed).value().size(), count - count % EventIndex::block_events);
    EXPECT_EQ(found(before, {0, count}, {}, oldest_first), expected({0, count}, {}));
  }
}

TEST_F(EventIndexes, AreNotOpenedForAnotherFeed) {
  fill();
  const auto other = EventIndex::open(path(), Digest{2});
  EXPECT_TRUE(!other && !is_unreadable(other));
}

// SQLite itself finds nothing wrong with any of these.
TEST_F(EventIndexes, FailRatherThanLeaveOutWhatARowHad) {
  const std::array terms{IndexTerm{IndexField::end_to_end_id, {300}}};
  const EventIndex index = fill();
  tamper("CREATE TABLE good AS SELECT * FROM records");
  for (const char* damage :
       {"DELETE FROM records WHERE number = 2", "DELETE FROM records WHERE number BETWEEN 258 AND 1281",
        "UPDATE records SET record = (SELECT record FROM good WHERE number = 3) WHERE number = 2",
        "REPLACE INTO records SELECT number + 1, record FROM good WHERE number BETWEEN 258 AND 1280",
        "UPDATE records SET record = x'' WHERE number = 2"}) {
    tamper(damage);
    const auto answer = found(index, {0, feed_events}, terms, newest_first);
    EXPECT_TRUE(!answer && !is_unreadable(answer)) << damage;
    tamper("INSERT OR REPLACE INTO records SELECT * FROM good");
    EXPECT_EQ(found(index, {0, feed_events}, terms, newest_first), expected({0, feed_events}, terms));
  }
}

TEST_F(EventIndexes, GiveTheRightAnswerOrNoneWhateverPartOfTheFileIsOverwritten) {
  const std::array terms{IndexTerm{IndexField::amount, {17}}};
  fill();
  const std::vector<SequenceNumber> right = expected({0, run_events}, terms);
  const std::filesystem::path good = directory + "/good";
  std::filesystem::rename(path(), good);
  std::mt19937_64 random(1);
  int failures = 0;
  for (u64 trial = 0; trial < 40; ++trial) {
    std::filesystem::copy_file(good, path(), std::filesystem::copy_options::overwrite_existing);
    std::fstream file(path(), std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(random() % (trial < 10 ? 100 : std::filesystem::file_size(good))));
    file << std::string(trial % 2 == 0 ? 1 : 20'000, static_cast<char>(random())) << std::flush;
    const auto index = EventIndex::open(path(), feed);
    if (index && index->size() < run_events) continue;  // it is behind, and knows that
    const auto answer = index.and_then(
        [&](const EventIndex& one) { return found(one, {0, run_events}, terms, oldest_first); });
    EXPECT_TRUE(answer ? *answer == right : !is_unreadable(answer)) << trial;
    failures += answer ? 0 : 1;
  }
  EXPECT_GT(failures, 0);
}

TEST_F(EventIndexes, NoticeThatTheirFileIsGoneAndLeaveItsSuccessor) {
  const EventIndex first = fill();
  RecordFile::remove(path());
  const EventIndex second = fill();
  EXPECT_FALSE(first.at(1));
  first.file().discard();
  EXPECT_EQ(second.at(1), events.front());
}

}  // namespace
}  // namespace keelhold
