// A backlog of queries meets vaults that have little processor time.

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

class OverloadedVaults : public HistoryWorld, public testing::WithParamInterface<InstitutionId> {
 protected:
  using Ask = std::function<void(u64 number)>;

  static constexpr Duration time_per_look_up = 5ms;
  static constexpr u64 backlog = 2000;

  void SetUp() override {
    start_vaults();
    grow_to_segments(130);
    for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
    scheduler.run_for(2s);
    starve_the_vaults();
  }

  // All four share one processor, as on one machine, so asking another seat gains nothing.
  void starve_the_vaults() {
    for (const auto& vault : vaults) {
      vault->tamper = [this](HistoryMessage& message) {
        auto* reply = std::get_if<LookedUp>(&message);
        if (reply == nullptr) return Duration{};
        if (busy_until_ > scheduler.now() + 3s) {
          reply->entries.clear();  // as SegmentServer refuses what has waited that long
        } else {
          busy_until_ = std::max(busy_until_, scheduler.now()) + time_per_look_up;
        }
        return busy_until_ - scheduler.now();
      };
    }
  }

  // Like a statement whose balance was read long ago,
  // it takes two look-ups: for its entry, and for the journal's end then.
  void ask_for_old_entry(Seat seat, u64 number) {
    const u64 journal_size = 5 * segment_entries + 2 * number % (100 * segment_entries) + 1;
    const Position start = number % (journal_size - 1);
    replicas[seat]->archive.on_query(number, entries[start].question(number, journal_size),
                                     static_cast<InstitutionId>(number / seats % GetParam()));
    replicas[seat]->runtime.wake();
  }

  const Ask for_statement = [this](u64 number) { ask_for_old_entry(0, number); };
  // Of member 0. A gateway that is behind pays nothing until it has this.
  const Ask for_page_of_book = [this](u64 number) {
    replicas[0]->archive.on_query(number, ReadPage{number, {0, BookAfter{0, number % 50}, 10}});
    replicas[0]->runtime.wake();
  };

  // Seat 0 is asked five times what the vaults can do, and after a while one question of another kind.
  template <class Reply>
  Reply reply_in_a_crowd(const Ask& ask_often, const Ask& ask_once) {
    for (u64 number = 1; number <= 8000; ++number) {
      ask_often(number);
      if (number == 5000) ask_once(0);
      scheduler.run_for(time_per_look_up / 5);
    }
    for (const FromDoor& reply : replicas[0]->replies) {
      if (const auto* wanted = std::get_if<Reply>(&reply)) return *wanted;
    }
    return {};
  }

  // Like a gateway, it tries the next seat after an empty reply.
  u64 take_replies() {
    u64 answered = 0;
    for (Seat seat = 0; seat < seats; ++seat) {
      for (const FromDoor& reply : std::exchange(replicas[seat]->replies, {})) {
        const auto& [number, found] = std::get<Entries>(reply);
        answered += found.size();
        if (found.empty()) ask_for_old_entry((seat + 1) % seats, number);
      }
    }
    return answered;
  }

 private:
  Time busy_until_;
};

TEST_P(OverloadedVaults, ClearABacklogWithLittleWorkWasted) {
  for (u64 number = 0; number < backlog; ++number) ask_for_old_entry(number % seats, number);
  const Duration needed = backlog * 2 * time_per_look_up;
  u64 answered = 0;
  for (const Time end = scheduler.now() + 2 * needed; answered < backlog && scheduler.now() < end;) {
    scheduler.run_for(100ms);
    answered += take_replies();
  }
  EXPECT_EQ(answered, backlog);
}

TEST_P(OverloadedVaults, ServeABookThroughACrowdOfItsMembersStatements) {
  EXPECT_FALSE(reply_in_a_crowd<PageReply>(for_statement, for_page_of_book).page.entries.empty());
}

TEST_P(OverloadedVaults, ServeAStatementThroughACrowdOfItsMembersBookPages) {
  EXPECT_FALSE(reply_in_a_crowd<Entries>(for_page_of_book, for_statement).entries.empty());
}

INSTANTIATE_TEST_SUITE_P(Members, OverloadedVaults, testing::Values(1, 40));

}  // namespace
}  // namespace keelhold::history_test
