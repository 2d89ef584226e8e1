// The audit, a recovery's replay and the checker each refuse a delegation that no ledger writes.

#include <gtest/gtest.h>

#include <fstream>

#include "audit/replay.hpp"
#include "checker/model.hpp"
#include "cli/detailed_export.hpp"
#include "ledger/ledger_replay.hpp"
#include "ledger/test_ledger.hpp"
#include "unit/host/scratch.hpp"

namespace keelhold {
namespace {

// How many of the three take the whole journal, once its last delegation has been changed.
int takers(const std::function<void(Delegation&)>& change) {
  fakes::TestLedger test;
  test.numbered(RaiseVersion{3});
  test.give(fakes::delegation_numbered(2));
  test.give(fakes::delegation_numbered(5));
  std::vector<Entry> journal{test.entry(0), test.entry(1), test.entry(2)};
  change(std::get<tail::Delegated>(journal.back().tail).delegation);

  const Opening& opening = test.shape().opening;
  Replay audit(opening);
  const auto is_audited = [&](const Entry& entry) {
    Bytes saved;
    audit.save(saved);
    codec::Reader reader(saved);
    audit = Replay::restore(reader).value();
    return audit.apply(encode_entry(entry)).has_value();
  };
  LedgerReplay ledger(test.first_state());
  const auto is_replayed = [&](const Entry& entry) { return ledger.add(encode_entry(entry)).has_value(); };
  const int taken =
      int{std::ranges::all_of(journal, is_audited)} + int{std::ranges::all_of(journal, is_replayed)};

  const Scratch scratch;
  DetailedExport rows({});
  std::string text(DetailedExport::header);
  for (Position position = 0; position < journal.size(); ++position)
    text += rows.row(position, journal[position], encode_entry(journal[position]));
  std::ofstream(scratch.path / "rows") << text;
  checker::JournalReader reader(scratch.path / "rows");
  checker::Model model({opening.accounts, opening.gateways, opening.institutions, opening.balance});
  try {
    while (const auto entry = reader.next()) EXPECT_EQ(model.settle(*entry), entry->outcome);
  } catch (const checker::ImpossibleEntry&) {
    return taken;
  }
  return taken + 1;
}

TEST(DelegationRules, AreTheSameInAllThree) {
  EXPECT_EQ(takers([](Delegation& next) { next.number = 3; }), 3);
  EXPECT_EQ(takers([](Delegation& next) { next.number = 2; }), 0);
  EXPECT_EQ(takers([](Delegation& next) { next.threshold = 0; }), 0);
  EXPECT_EQ(takers([](Delegation& next) { next.threshold = 3; }), 0);
  EXPECT_EQ(takers([](Delegation& next) { next.officers[1] = next.officers[0]; }), 0);
  EXPECT_EQ(takers([](Delegation& next) { next.clerk = next.officers[0]; }), 0);
  const auto with_officers = [](u8 count) {
    return takers([&](Delegation& next) {
      while (next.officers.size() < count)
        next.officers.push_back({7, static_cast<u8>(next.officers.size())});
    });
  };
  EXPECT_EQ(with_officers(16), 3);
  EXPECT_EQ(with_officers(17), 0);
}

}  // namespace
}  // namespace keelhold
