#include "unit/client_core/payer_world.hpp"

#include <gtest/gtest.h>

namespace keelhold::fakes {

PayerWorld::PayerWorld(u64 ring, u64 seed, LedgerVersion version) : scheduler(seed) {
  ledger.emplace(
      LedgerShape{{.accounts = 12, .gateways = 6, .institutions = 3, .balance = 1'000'000}, ring, version});
}

GatewayResult PayerWorld::execute(const GatewayCommand& command) {
  begin_block();
  GatewayResult result = ledger->execute(command);
  auto* book = result.reads.empty() ? nullptr : std::get_if<BookReading>(&result.reads.front());
  if (book != nullptr && outbox_ended) {
    book->format1.last_payment = 1;
    book->format1_ended = *outbox_ended;
  }
  index_journal();
  return result;
}

OperatorResult PayerWorld::operate(const NumberedAction& action) {
  begin_block();
  OperatorResult result = ledger->numbered(action);
  EXPECT_EQ(result.verdict, Verdict::ok);
  index_journal();
  return result;
}

CallResult PayerWorld::pay_directly(const std::string& key, std::vector<CallOperation> operations) {
  const Call call{test_book, key_digest(TestLedger::ledger_id, test_book, key), last_id(), false,
                  std::move(operations)};
  return execute(ledger->command_of(3, {{call}})).calls.at(0);
}

void PayerWorld::fill(std::size_t calls) {
  for (; calls > 0; --calls) pay_directly(fmt::format("filler-{}", last_id() + 1), {transfer_of(1)});
}

void PayerWorld::recover(std::size_t steps, const std::function<void()>& unproved) {
  const std::vector<TestLedger::Step> old = ledger->steps();
  const LedgerShape shape = ledger->shape();
  ledger.emplace(shape);
  tree_ = {};
  by_last_id_.clear();
  by_key_.clear();
  for (std::size_t step = 1; step < steps; ++step) ledger->run(old[step].input);
  if (unproved) unproved();
  ledger->run(Recovery{scheduler.now()});
  index_journal();
}

EntryPage PayerWorld::page(const BookAfter& start, u16 count) {
  EntryPage page{.attested = {{.journal_size = tree_.size(), .journal_root = tree_.root()}}};
  std::vector<Position> positions;
  for (auto next = by_last_id_.upper_bound(start.id); next != by_last_id_.end() && positions.size() < count;
       ++next) {
    positions.push_back(next->second);
    page.entries.push_back({next->second, view_of(ledger->journal()[next->second], 0).value()});
  }
  KEELHOLD_ASSERT(!positions.empty());
  page.proof = joint_proof(positions, tree_.size(), [&](u64 begin, u64 end) { return root_of(begin, end); });
  KEELHOLD_ASSERT(check_page(page, 0, start).has_value());
  return page;
}

std::vector<Position> PayerWorld::calls_with(const std::string& key) const {
  std::vector<Position> positions;
  auto [next, end] = by_key_.equal_range(key_digest(TestLedger::ledger_id, test_book, key));
  for (; next != end; ++next) positions.push_back(next->second);
  return positions;
}

void PayerWorld::begin_block() {
  const Time agreed = scheduler.now() + ledger_skew;
  ledger->run(BlockStart{std::max(ledger->time(), agreed), agreed, {sha256({encode(++blocks_)})}});
}

void PayerWorld::index_journal() {
  while (tree_.size() < ledger->journal().size()) {
    const Bytes& entry = ledger->journal()[tree_.size()];
    const EntryFrame frame = frame_of(entry).value();
    if (const auto ids = ids_used_by(frame.head, frame.first); ids && ids->book == test_book) {
      by_last_id_.emplace(ids->first + ids->count - 1, tree_.size());
      if (frame.first.is_of_call() && frame.first.index == 0) by_key_.emplace(frame.first.key, tree_.size());
    }
    tree_.append(entry_leaf(entry));
  }
}

Digest PayerWorld::root_of(u64 begin, u64 end) const {
  const u64 size = end - begin;
  if (std::has_single_bit(size))
    return tree_.level(static_cast<std::size_t>(std::countr_zero(size)))[begin / size];
  const u64 middle = begin + std::bit_floor(size);
  return merkle_parent(root_of(begin, middle), root_of(middle, end));
}

PayerProcess::PayerProcess(PayerWorld& world, Files* files, const ProcessOptions& options)
    : runtime(world.scheduler,
              {.skew = options.skew,
               .log = [this](Severity /*severity*/, std::string_view line) { warnings.emplace_back(line); }}),
      payer(runtime, *this, files, options.payer),
      world_(world),
      signer_(options.signer) {
  runtime.drive([this] { return payer.poll(); });
}

void PayerProcess::send(u64 admissions, const CommandBody& body, OnResult done, GivesUp gives_up) {
  Random& random = world_.scheduler.random();
  GatewayCommand command{.gateway = signer_,
                         .key = TestLedger::public_key(signer_),
                         .nonce = random.bytes<sizeof(Nonce)>(),
                         .admissions = admissions};
  command.set_body(body);
  EXPECT_LT(encoded_size(command), 63'000U);
  if (!body.calls.empty()) ++commands;
  ++in_flight_;
  const auto waiting = std::make_shared<OnResult>(std::move(done));
  const auto copy = [&](Duration after, bool is_answered) {
    world_.scheduler.after(
        after, [this, &world = world_, alive = std::weak_ptr(is_alive_), command, waiting, is_answered] {
          const GatewayResult result = world.execute(command);
          if (alive.expired() || !is_answered) return;
          runtime.post(delay(), [this, waiting, result,
                                 header = BlockHeader{.era = world.ledger->state().counters().era,
                                                      .time = world.ledger->time()}] {
            if (!*waiting) return;
            --in_flight_;
            std::exchange(*waiting, nullptr)(result, header);
          });
        });
  };
  const Duration first = delay();
  runtime.post(first, [this, waiting, gives_up = std::move(gives_up)] {
    if (!*waiting || !gives_up()) return;
    --in_flight_;
    *waiting = nullptr;
  });
  copy(first, !world_.doors.loses_first_result);
  if (world_.doors.loses_first_result) copy(first + world_.doors.copy_delay, true);
  while (random.percent(world_.doors.replayed_percent)) copy(delay(), true);
}

void PayerProcess::fetch(const BookAfter& start, u16 count, OnPage done) {
  fetch_while_wanted(start, count, std::move(done), [] { return false; });
}

void PayerProcess::fetch_while_wanted(const BookAfter& start, u16 count, OnPage done, GivesUp gives_up) {
  KEELHOLD_ASSERT(count >= 1 && count <= PageQuery::max_entries);
  runtime.post(delay(), [this, start, count, done = std::move(done), gives_up = std::move(gives_up)] {
    if (withholds_pages || (lost_ids.second > start.id && lost_ids.first <= start.id + count)) {
      if (!gives_up()) return fetch_while_wanted(start, count, done, gives_up);
      ++pages_given_up;
      return;
    }
    Random& random = world_.scheduler.random();
    const bool is_short = random.percent(world_.doors.short_page_percent);
    const EntryPage page = world_.page(start, is_short ? static_cast<u16>(random.between(1, count)) : count);
    ++pages;
    entries += page.entries.size();
    runtime.post(delay(), [page, done] { done(page); });
  });
}

void PayerProcess::begin(PayRequest request, Duration timeout, BookPayer::OnAnswer done) {
  payer.pay(std::move(request), runtime.now() + timeout, std::move(done));
  runtime.wake();
}

Reply PayerProcess::begin(PayRequest request, Duration timeout) {
  Reply reply = std::make_shared<std::optional<PayAnswer>>();
  begin(std::move(request), timeout, [reply](const PayAnswer& answer) {
    EXPECT_FALSE(*reply) << "a request is answered twice";
    *reply = answer;
  });
  return reply;
}

PayAnswer PayerProcess::wait_for(const Reply& reply) {
  EXPECT_TRUE(*reply || world_.scheduler.run_until([&] { return reply->has_value(); }, 10min));
  return reply->value_or(PayAnswer{});
}

void PayerProcess::meet_cluster() {
  EXPECT_TRUE(world_.scheduler.run_until([&] { return payer.refusal() != PayStatus::not_ready; }, 1min));
}

void PayerProcess::warm_up() {
  EXPECT_TRUE(world_.scheduler.run_until([&] { return payer.is_warm() && !payer.refusal(); }, 5min));
}

void PayerProcess::run_for(Duration duration) {
  runtime.wake();
  world_.scheduler.run_for(duration);
}

Duration PayerProcess::delay() {
  Random& random = world_.scheduler.random();
  const Duration most = random.percent(world_.doors.withheld_percent) ? world_.doors.max_withheld : 3ms;
  return std::max(cut_off_until - world_.scheduler.now(), Duration{}) + random.between(1ms, most);
}

CallOperation transfer_of(Amount amount) {
  return MakeTransfer{.debit = 0, .credit = 1, .amount = amount};
}

std::string uuid_v7(Time date, u64 number) {
  return dated_key(date, {0, number});
}

}  // namespace keelhold::fakes
