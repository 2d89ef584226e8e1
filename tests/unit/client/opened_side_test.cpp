// A hostile seat has whole entries, so it can open the payer's side in the payee's statement.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

using OpenedSides = OneGateway;

TEST_F(OpenedSides, NeverMakeACreditLookLikeTheMembersOwnCall) {
  TestGateway payer(service, trust, 1, true);
  run_for(1500ms);
  std::optional<Position> paid;
  ASSERT_TRUE(
      payer.transfer(std::vector{Payment{1, 0, 5}}, never, [&](auto told) { paid = told[0].position; }));
  await(paid);
  u64 lies = 0;
  service.manners[first_seat()].tamper = [&](FromDoor& message) {
    auto* page = std::get_if<Entries>(&message);
    if (page == nullptr || page->entries.empty()) return true;
    std::get<EntryView>(page->entries[0].entry).first = view_of(service.journal[*paid], 1).value().first;
    ++lies;
    return true;
  };
  EXPECT_FALSE(read(0, 1).value().lines.at(0).entry.first.is_of_call());
  EXPECT_GT(lies, 0U);
}

}  // namespace
}  // namespace keelhold::fakes
