#include "sim/member.hpp"

namespace keelhold::sim {
namespace {

constexpr Duration retry_delay = 50ms;

}  // namespace

Member::Member(Stage& stage, Record& record, GatewayId id, Duration skew)
    : stage_(stage), record_(record), id_(id), skew_(skew) {}

void Member::boot() {
  if (running_) return;
  running_ = std::make_unique<GatewayProcess>(
      stage_, record_, GatewayProcess::Setting{id_, site(), skew_, {.book = id_}, &files_});
  for (const auto& [number, awaited] : awaited_) see_through(number, forever);
}

void Member::crash() {
  running_.reset();
  questions_.clear();
  files_.cut_power(stage_.random());
}

void Member::set_clock(Duration skew) {
  skew_ = skew;
  if (!running_) return;
  if (runtime()->set_clock(skew)) return;
  crash();
  boot();
}

void Member::call(CallContents contents, Duration timeout) {
  if (!is_started()) return;
  const u64 number = awaited_.size() + answered_.size();
  std::string key =
      number % 2 == 0 ? dated_key(stage_.now(), {number, number}) : fmt::format("key-{}", number);
  operations_ += contents.operations.size();
  awaited_[number] = {{std::move(key), std::move(contents)}, stage_.now()};
  see_through(number, timeout);
}

void Member::pay(std::span<const Payment> payments, Duration timeout) {
  while (!payments.empty()) {
    const auto some = payments.first(std::min(payments.size(), limits::operations_per_call));
    call({{some.begin(), some.end()}}, timeout);
    payments = payments.subspan(some.size());
  }
}

void Member::ask_again(const KeyedCall& call) {
  if (!is_started()) return;
  repeat_until_final(call, forever, [this, close = open_question()] {
    stage_.count("old verdicts");
    close();
  });
}

void Member::look_up(TransferId id) {
  if (!is_started()) return;
  const auto done = [this, id, size = stage_.journal_size(),
                     close = open_question()](const ReadReply<PlacedEntry>& reply) {
    SeenLookUp& seen = record_.look_ups.emplace_back(SeenLookUp{id_, id, size});
    if (reply) {
      seen.found = {reply->position, std::get<EntryView>(reply->entry)};
    } else if (reply.error() != ReadError::not_found) {
      stage_.fail("the look-up of id {} of gateway {} came to nothing", id, id_);
    }
    stage_.count("ids looked up");
    close();
  };
  gateway()->look_up(id_, id, never, done);
}

void Member::read(AccountId account, u32 statement_lines) {
  if (!running_) return;
  const auto done = [=, this, began = stage_.now(),
                     close = open_question()](const ReadReply<AccountReply>& reply) {
    if (!reply) return stage_.fail("a read of gateway {} came to nothing", id_);
    record_.reads.push_back({id_, account, {began, stage_.now()}, statement_lines, *reply});
    stage_.count(reply->lines.empty() ? "balances" : "statements");
    close();
  };
  gateway()->statement(account, statement_lines, never, done);
}

void Member::read_own_limits() {
  if (!running_) return;
  const auto done = [this, size = stage_.journal_size(),
                     close = open_question()](const ReadReply<Readings>& reply) {
    if (!reply || reply->position < size)
      return stage_.fail("gateway {} got no fresh reading of its member", id_);
    record_.members.push_back({reply->position, std::get<MemberReading>(reply->reads.front())});
    stage_.count("members read");
    close();
  };
  gateway()->read({ReadMember{}}, never, done);
}

void Member::follow_feed(u16 limit, Duration wait) {
  if (!running_) return;
  const auto done = [=, this, after = cursor_.sequence, size = stage_.journal_size(),
                     close = open_question()](const ReadReply<FeedEvents>& reply) {
    if (!reply) return stage_.fail("gateway {} lost its place in the feed", id_);
    const std::size_t count = reply->entries.size();
    if (count > limit || reply->next.sequence != after + count)
      return stage_.fail("gateway {} gave a wrong cursor", id_);
    record_.events.push_back({id_, after, size, reply->entries, count < (wait == 0s ? limit : 1U)});
    stage_.count("events of feeds", count);
    close();
    if (reply->next.sequence <= cursor_.sequence) return;
    cursor_ = reply->next;
    if (count == limit) follow_feed(limit);
  };
  gateway()->events(cursor_, limit, runtime()->now() + wait, never, done);
}

bool Member::is_answered(Time asked_by) const {
  return is_started() && (questions_.empty() || *questions_.begin() > asked_by) &&
         (awaited_.empty() || awaited_.begin()->second.since > asked_by);
}

void Member::see_through(u64 number, Duration timeout) {
  repeat_until_final(awaited_.at(number).call, timeout, [this, number] {
    answered_.push_back(std::move(awaited_.extract(number).mapped().call));
    stage_.count("verdicts", answered_.back().contents.operations.size());
  });
}

void Member::repeat_until_final(const KeyedCall& call, Duration timeout, const std::function<void()>& done) {
  running_->attempt(call, timeout, [=, this](const PayAnswer& answer) {
    if (is_final(answer.status)) return done();
    const bool has_timed_out = answer.status == PayStatus::unknown;
    if (has_timed_out) stage_.count("deadlines passed");
    runtime()->post(has_timed_out ? 0s : retry_delay, [=, this] { repeat_until_final(call, forever, done); });
  });
}

// Call what it returns once the answer has come.
std::function<void()> Member::open_question() {
  runtime()->wake();
  return [this, question = questions_.insert(stage_.now())] { questions_.erase(question); };
}

}  // namespace keelhold::sim
