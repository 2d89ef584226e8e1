// The rules for old keys, and the reader of old outboxes, on what 607c68a6 wrote and answered.

#include "gateway/old_keys.hpp"

#include <gmock/gmock.h>
#include <sqlite3.h>

#include <set>

#include "fakes/fake_runtime.hpp"
#include "gateway/old_key_reader.hpp"
#include "os/cluster_files.hpp"
#include "unit/format1/fixture.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;
using Step = OldKeyRuling::Step;
using nlohmann::json;
using testing::HasSubstr;

u64 number_in(const json& text) {
  return std::stoull(text.get<std::string>());
}

json transfers_in(const json& body) {
  return body.contains("transfers") ? body["transfers"] : json::array({body});
}

std::vector<OldPayment> payments_in(const json& request) {
  std::vector<OldPayment> payments;
  for (const json& one : transfers_in(request)) {
    payments.push_back({number_in(one["debit"]), number_in(one["credit"]), number_in(one["amount"])});
    std::ranges::copy(one.value("reference", ""), payments.back().reference.begin());
  }
  return payments;
}

fs::path converted(fs::path outbox) {
  return outbox.replace_extension("keys");
}

void overwrite(const fs::path& file, std::size_t at, u8 byte) {
  const std::unique_ptr<FILE, int (*)(FILE*)> handle(std::fopen(file.c_str(), "r+"), std::fclose);
  KEELHOLD_ASSERT(::pwrite(fileno(handle.get()), &byte, 1, static_cast<off_t>(at)) == 1);
}

// A fixture as a new gateway finds it.
struct Upgraded {
  explicit Upgraded(const std::string& name) : fixture(name) {
    for (GatewayId book = 0; book < ledger.gateways.size(); ++book)
      ledger.raise_floor(book, ledger.gateways[book].next_id, {});
    const Bytes journal = fixture.journal(ledger.journal);
    for (codec::Reader reader(journal); !reader.at_end();)
      KEELHOLD_ASSERT(reader.read(entries.emplace_back()));
  }

  fs::path outbox_of(GatewayId book) const {
    return fixture.home / fixture.answers["gateways"][std::to_string(book)]["dir"].get<std::string>() /
           fmt::format("gateways/outbox-{}.sqlite", book);
  }

  Expected<OldKeyFile> open(GatewayId book, const fs::path& file) const {
    const format1::Gateway& row = ledger.gateways[book];
    return OldKeyFile::open(file, {fixture.cluster.ledger_id(), book,
                                   row.kept_below > 0 ? row.kept_below - 1 : 0, row.last_origin});
  }

  OldBook book(GatewayId number) const {
    const format1::Gateway& row = ledger.gateways[number];
    // A revoked gateway's book is closed until it has been admitted again.
    return {row.next_id - 1, fixture.cluster.id(), row.admissions + (row.revoked ? 1 : 0)};
  }

  OldKeyRequest request(GatewayId number, const OldKey& key, const json& sent) const {
    OldKeyRequest made{payments_in(sent)};
    for (const TransferId id : old_ids_of(key, book(number))) {
      const auto found =
          std::ranges::find_if(entries, [&](const auto& one) { return one.decides(number, id); });
      KEELHOLD_ASSERT(found != entries.end());
      made.old_entries[id] = {static_cast<Position>(found - entries.begin()), *found};
    }
    return made;
  }

  Fixture fixture;
  format1::Ledger ledger = fixture.ending().value().state.ledger();
  std::vector<JournalEntry> entries;
};

class SavedKeys : public testing::TestWithParam<const char*> {};

TEST_P(SavedKeys, GetTheirOldVerdictsOrArePaidOnlyIfTheyWaited) {
  Upgraded old(GetParam());
  const auto before = old.fixture.contents();
  for (const json& saved : old.fixture.answers["keys"]) {
    SCOPED_TRACE(saved.dump());
    const GatewayId book = saved["gateway"];
    const auto outbox = old.open(book, old.outbox_of(book));
    ASSERT_TRUE(outbox) << outbox.error().message;
    EXPECT_FALSE(outbox->find("never-used").value().key);
    const std::optional<OldKey> key = outbox->find(saved["key"].get<std::string>()).value().key;
    // The gateway may have been killed before it had saved the key.
    if (!key && saved["state"] == "in-flight" && saved["retried"]["replayed"] == false) continue;
    ASSERT_TRUE(key);
    OldKeyRequest request = old.request(book, *key, saved["request"]);
    const OldKeyRuling ruling = rule_on(*key, old.book(book), request);

    // The release, started again, said the same, or paid it, or held it.
    const json retried = transfers_in(
        (saved["retried"]["code"] == 202 && saved["told"]["code"] == 200 && old.ledger.gateways[book].revoked
             ? saved["told"]
             : saved["retried"])["body"]);
    const auto is_old = [&](const json& one) {
      return one["status"] == "discarded" ||
             (one.contains("position") &&
              number_in(one["position"]) < old.fixture.answers["examine"]["entries"]);
    };
    if (std::none_of(retried.begin(), retried.end(), is_old)) {
      EXPECT_EQ(ruling.step, retried[0].contains("position") ? Step::pay : Step::cancel);
      EXPECT_EQ(ruling.step == Step::pay, saved["state"] == "waiting" || saved["state"] == "in-flight");
      request.is_in_new_journal = true;
      EXPECT_EQ(rule_on(*key, old.book(book), request).step, Step::tell_new_verdict);
      continue;
    }
    ASSERT_EQ(ruling.step, Step::tell_old_verdicts);
    ASSERT_EQ(ruling.verdicts.size(), retried.size());
    for (std::size_t index = 0; index < retried.size(); ++index) {
      const json& said = retried[index];
      const std::optional<OldEntry>& verdict = ruling.verdicts[index];
      ASSERT_EQ(verdict.has_value(), said.contains("position"));
      if (!verdict) continue;
      EXPECT_EQ(verdict->position, number_in(said["position"]));
      EXPECT_EQ(verdict->entry.id, number_in(said["id"]));
      EXPECT_EQ(is_old_discard(verdict->entry), said["status"] == "discarded");
      if (said["status"] == "discarded") continue;
      EXPECT_EQ(to_string(verdict->entry.outcome), said.value("reason", "ok"));
    }
  }
  for (const auto& [book, place] : old.fixture.answers["gateways"].items())
    fs::remove(converted(old.outbox_of(static_cast<GatewayId>(std::stoul(book)))));
  EXPECT_EQ(old.fixture.contents(), before);
}

INSTANTIATE_TEST_SUITE_P(Fixtures, SavedKeys, every_fixture);

TEST(OldOutbox, RefusesACopyThatIsOldMissingOrAnotherBooks) {
  const Upgraded old("stopped");
  const fs::path copies = old.fixture.home / "outbox-copies";
  EXPECT_THAT(old.open(5, copies / "behind-5/outbox-5.sqlite").error().message, HasSubstr("lacks"));
  EXPECT_THAT(old.open(5, copies / "none").error().message, HasSubstr("missing"));
  EXPECT_THAT(old.open(5, old.outbox_of(4)).error().message, HasSubstr("another gateway"));
  EXPECT_FALSE(fs::exists(copies / "none"));
  const format1::Gateway& row = old.ledger.gateways[4];
  EXPECT_FALSE(OldKeyFile::open(
      old.outbox_of(4), {old.fixture.cluster.ledger_id(), 4, row.kept_below - 1, row.last_origin + 1}));
}

TEST(OldOutbox, TakesACopyThatLacksOnlyWhatNeverExecuted) {
  const Upgraded old("stopped");
  const auto copy = old.open(4, old.fixture.home / "outbox-copies/before-waiting-4/outbox-4.sqlite");
  ASSERT_TRUE(copy);
  EXPECT_TRUE(copy->find("settled-last").value().key);
  EXPECT_FALSE(copy->find("waiting").value().key);
}

TEST(OldOutbox, NeedsTheLogOfAKilledGatewayAndIgnoresAnothers) {
  const Upgraded old("killed");
  const fs::path log = old.outbox_of(4).string() + "-wal";
  const Upgraded other("stopped");
  fs::rename(log, other.outbox_of(4).string() + "-wal");
  EXPECT_FALSE(old.open(4, old.outbox_of(4)));
  EXPECT_FALSE(fs::exists(log));
  EXPECT_TRUE(other.open(4, other.outbox_of(4)).value().find("settled-last").value().key);
}

TEST(OldOutbox, ItsOwnNotesAreNoCallersKeys) {
  const Upgraded old("stopped");
  const OldKeyFile outbox = old.open(5, old.outbox_of(5)).value();
  const TransferId id = outbox.find("released").value().key->transfers[0][0].id;
  EXPECT_FALSE(outbox.find(fmt::format("release of {}", id)).value().key);
}

// A row that SQLite cannot find looks like one that was never written.
TEST(OldOutbox, NoChangedByteHidesOrChangesAKey) {
  const Upgraded old("stopped");
  const fs::path file = old.outbox_of(4);
  const Bytes good = load_file(file, mib).value();
  const format1::Gateway& row = old.ledger.gateways[4];
  const OutboxOwner owner{old.fixture.cluster.ledger_id(), 4, row.kept_below - 1, row.last_origin};
  const auto answers = [&] {
    std::set<Bytes> keys;
    const auto take = [&](const std::string& name, const OldKey& key) {
      Bytes both = encode(name);
      append_encoded(both, key);
      keys.insert(std::move(both));
      return Expected<>();
    };
    return read_outbox(file, owner, take).map([&](const auto& /*unfinished*/) { return keys; });
  };
  const std::set<Bytes> right = answers().value();
  std::size_t refusals = 0;
  for (std::size_t at = 0; at < good.size(); ++at) {
    if (good[at] == 0 && at % 4096 > 128) continue;
    overwrite(file, at, good[at] ^ 1);
    const auto said = answers();
    refusals += said ? 0 : 1;
    ASSERT_TRUE(!said || *said == right) << "byte " << at;
    overwrite(file, at, good[at]);
  }
  EXPECT_GT(refusals, 500U);
}

TEST(OldOutbox, MissesAnyRowThatIsGone) {
  const Upgraded old("stopped");
  const fs::path copy = old.fixture.home / "outbox-5.sqlite";
  for (const char* table : {"keys", "transfers", "pinned"}) {
    fs::copy_file(old.outbox_of(5), copy, fs::copy_options::overwrite_existing);
    sqlite3* database = nullptr;
    ASSERT_EQ(sqlite3_open(copy.c_str(), &database), SQLITE_OK);
    const std::string sql =
        fmt::format("DELETE FROM {0} WHERE record = (SELECT max(record) FROM {0})", table);
    EXPECT_EQ(sqlite3_exec(database, sql.c_str(), nullptr, nullptr, nullptr), SQLITE_OK);
    EXPECT_EQ(sqlite3_changes(database), 1) << table;
    sqlite3_close(database);
    const auto opened = old.open(5, copy);
    ASSERT_FALSE(opened) << table;
    EXPECT_THAT(opened.error().message, HasSubstr("rows are missing"));
  }
}

TEST(OldOutbox, FindsTheDamageThatTheReleaseFound) {
  const Upgraded old("stopped");
  const fs::path file = old.fixture.home / "outbox-copies/damaged-8/outbox-8.sqlite";
  const auto before = old.fixture.contents();
  const auto found = old.open(8, file);
  EXPECT_EQ(old.fixture.contents(), before);
  ASSERT_FALSE(found);
  EXPECT_THAT(found.error().message, HasSubstr("damaged"));
  EXPECT_FALSE(is_unreadable(found));
}

TEST(OldKeyFile, IsMadeOnceAndAgainForAnotherCopy) {
  const Upgraded old("stopped");
  const fs::path early = old.fixture.home / "outbox-copies/before-waiting-4/outbox-4.sqlite";
  EXPECT_FALSE(old.open(4, early).value().may_hold("waiting"));
  const auto made = fs::last_write_time(converted(early)) - 1h;
  fs::last_write_time(converted(early), made);
  EXPECT_TRUE(old.open(4, early).value().find("settled").value().key);
  EXPECT_EQ(fs::last_write_time(converted(early)), made);

  fs::copy_file(old.outbox_of(4), early, fs::copy_options::overwrite_existing);
  EXPECT_TRUE(old.open(4, early).value().find("waiting").value().key);
  EXPECT_THAT(old.open(5, early).error().message, HasSubstr("another gateway"));
  fs::remove(early);
  EXPECT_THAT(old.open(4, early).error().message, HasSubstr("missing"));
}

TEST(OldKeyFile, CountsOnlyBesideTheLogThatItWasMadeWith) {
  const Upgraded old("killed");
  const fs::path file = old.outbox_of(4);
  ASSERT_TRUE(old.open(4, file));
  fs::remove(log_of_outbox(file));
  EXPECT_FALSE(old.open(4, file));
}

TEST(OldKeyFile, TellsAnotherFormOfAKey) {
  const Upgraded old("stopped");
  const OldKeyFile file = old.open(4, old.outbox_of(4)).value();
  const OldKeyMatch quoted = file.find("\"settled\"").value();
  EXPECT_TRUE(!quoted.key && quoted.has_other_form);
  EXPECT_FALSE(file.find("settled").value().has_other_form);
  EXPECT_FALSE(file.find("Settled").value().has_other_form);
}

TEST(OldKeyFile, NoChangedByteOrCutHidesOrChangesAKeyForGood) {
  const Upgraded old("stopped");
  const auto answers = [&]() -> Expected<Bytes> {
    const auto file = old.open(4, old.outbox_of(4));
    KEELHOLD_TRY(file);
    Bytes all = encode(file->unfinished());
    for (const char* name : {"settled", "batch", "waiting-batch"}) {
      const auto match = file->find(name);
      KEELHOLD_TRY(match);
      append_encoded(all, *match);
    }
    return all;
  };
  const Bytes right = answers().value();
  const fs::path file = converted(old.outbox_of(4));
  const Bytes good = load_file(file, mib).value();
  for (std::size_t at = 0; at < good.size(); at += 7) {
    overwrite(file, at, good[at] ^ 1);
    auto said = answers();
    if (is_unreadable(said)) said = answers();
    ASSERT_EQ(said, right) << "byte " << at;
    overwrite(file, at, good[at]);
  }
  for (const std::size_t size : {std::size_t{0}, good.size() / 2, good.size() - 1}) {
    fs::resize_file(file, size);
    ASSERT_EQ(answers(), right) << size;
  }
}

class OutboxReading : public testing::Test {
 protected:
  OutboxReading() {
    runtime.drive([this] {
      deadlines.expire_until(runtime.now());
      return deadlines.next();
    });
  }

  std::string find(const std::string& key, Duration timeout = 1s) {
    std::vector<std::string> said;
    reader.find(key, runtime.now() + timeout, [&](const OrProblem<OldKeyMatch>& found) {
      said.emplace_back(!found ? found.error().type.name : found->key ? "old" : "new");
    });
    runtime.wake();
    scheduler.run_for(1min);
    return fmt::format("{}", fmt::join(said, " and "));
  }

  const Upgraded old{"stopped"};
  std::optional<Error> fault;
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  Deadlines deadlines;
  OldKeyReader reader{runtime, deadlines, [this]() -> Expected<OldKeyFile> {
                        if (fault) return tl::unexpected(*fault);
                        return old.open(4, old.outbox_of(4));
                      }};
};

TEST_F(OutboxReading, AFailedOrSlowReadCallsNoKeyNewAndIsTriedAgain) {
  fault = unreadable(failure("input/output error")).value();
  EXPECT_EQ(find("settled"), "unavailable");
  fault.reset();
  EXPECT_EQ(find("settled", 1us), "unavailable");
  EXPECT_EQ(find("settled"), "old");
  EXPECT_EQ(find("never-used"), "new");
  EXPECT_FALSE(reader.is_unsafe());

  fs::resize_file(converted(old.outbox_of(4)), 0);
  EXPECT_EQ(find("never-used", 0s), "new");
  EXPECT_EQ(find("settled"), "unavailable");
  EXPECT_EQ(find("settled"), "old");
}

TEST_F(OutboxReading, DamageRefusesEveryKey) {
  fault = failure("damaged").value();
  EXPECT_EQ(find("settled"), "outbox-unsafe");
  fault.reset();
  EXPECT_EQ(find("never-used"), "outbox-unsafe");
  EXPECT_TRUE(reader.is_unsafe());
}

class OldKeyRules : public testing::Test {
 protected:
  static OldEntry entry_of(const OldTransfer& transfer) {
    const auto& [debit, credit, amount, reference] = transfer.payment;
    return {
        100 + transfer.id,
        {.id = transfer.id, .debit = debit, .credit = credit, .amount = amount, .origin = transfer.origin}};
  }

  Step step() const { return rule_on(key, book, request).step; }

  const OldEntry voided{50, {.kind = EntryKind::void_ids}};
  const OldTransfer first{7, {0, 1, 25}, 1234};
  OldKey key{{{first}}};
  OldBook book{6};
  OldKeyRequest request{std::vector{first.payment}};
};

TEST_F(OldKeyRules, PayOnlyWhatTheOldReleaseWouldHaveSent) {
  EXPECT_EQ(step(), Step::pay);
  key.held_below = 8;
  EXPECT_EQ(step(), Step::cancel);
  key.held_below = 7;
  EXPECT_EQ(step(), Step::pay);
  book = {6, Digest{1}};
  EXPECT_EQ(step(), Step::cancel);
  book = {6, {}, 1};
  EXPECT_EQ(step(), Step::cancel);
  book = {7};
  request.old_entries[7] = voided;
  EXPECT_EQ(step(), Step::cancel);
}

TEST_F(OldKeyRules, TakeNoOtherPaymentsEntry) {
  book = {7};
  request.old_entries[7] = entry_of({7, first.payment, 99});
  EXPECT_EQ(step(), Step::cancel);
  request.old_entries[7] = entry_of({7, {0, 2, 25}, first.origin});
  EXPECT_EQ(step(), Step::cancel);
  request.old_entries[7] = entry_of(first);
  EXPECT_EQ(step(), Step::tell_old_verdicts);
}

TEST_F(OldKeyRules, CompareContentsWithWhateverHasPaid) {
  request.payments->front().amount = 26;
  EXPECT_EQ(step(), Step::refuse_as_reused);
  request.is_in_new_journal = true;
  EXPECT_EQ(step(), Step::tell_new_verdict);
  book = {7};
  request.old_entries[7] = entry_of(first);
  EXPECT_EQ(step(), Step::refuse_as_reused);
}

TEST_F(OldKeyRules, CancelOnlyWhatHasNoVerdict) {
  request.payments.reset();
  EXPECT_EQ(step(), Step::cancel);
  book = {7};
  request.old_entries[7] = entry_of(first);
  EXPECT_EQ(step(), Step::tell_old_verdicts);
}

TEST_F(OldKeyRules, PreferAnExecutedTransferToItsDiscard) {
  const OldTransfer discard{9, {0, 1, 0}, 77};
  key.transfers[0].push_back(discard);
  book = {9};
  request.old_entries = {{7, entry_of(first)}, {9, entry_of(discard)}};
  EXPECT_EQ(rule_on(key, book, request).verdicts.at(0).value().entry.id, 7U);
  request.old_entries[7] = voided;
  EXPECT_TRUE(is_old_discard(rule_on(key, book, request).verdicts.at(0).value().entry));
}

TEST_F(OldKeyRules, NeverPayTheRestOfABatch) {
  const OldTransfer second{8, {0, 2, 30}, 55};
  key.transfers.push_back({second});
  request.payments->push_back(second.payment);
  book = {7};
  request.old_entries[7] = entry_of(first);
  const OldKeyRuling ruling = rule_on(key, book, request);
  ASSERT_EQ(ruling.step, Step::tell_old_verdicts);
  EXPECT_TRUE(ruling.verdicts[0] && !ruling.verdicts[1]);
}

}  // namespace
}  // namespace keelhold
