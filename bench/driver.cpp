#include "bench/driver.hpp"

#include "bench/write_all.hpp"

namespace keelhold::bench {
namespace {

constexpr std::size_t connecting_per_busy_thread = 48;
constexpr Duration connect_patience = 30s;
constexpr Duration warm_door_patience = 3s;
constexpr u64 answer_patience_us = 30'000'000;
// How soon a driver sees that another has failed.
constexpr Duration longest_sleep = 100ms;

// Beyond this many without an answer, rows are not sent, and count as unknown.
constexpr std::size_t most_waiting_rows = 1'500'000;
// A driver that has fallen behind still takes in answers this often.
constexpr std::size_t calls_per_turn = 64;
constexpr std::size_t record_buffer_bytes = 64 * kib;
constexpr u32 hold_seconds = 3600;
constexpr u64 rows_for_a_gateways_p99 = 200;

// Real references are opaque, so these must not be zeros that compress.
Reference reference_for(GatewayId gateway, u64 number) {
  const u64 mixed = (number ^ (u64{gateway} << 40)) * 0x9e3779b97f4a7c15;
  return std::bit_cast<Reference>(std::array<u64, 2>{mixed, std::rotl(mixed, 29) * 0xbf58476d1ce4e5b9});
}

void combine(RouterCounts& total, const RouterCounts& other, const auto& operation) {
  for (u64 RouterCounts::*count :
       {&RouterCounts::requests, &RouterCounts::operations_sent, &RouterCounts::query_retries,
        &RouterCounts::races, &RouterCounts::probes, &RouterCounts::trial_copies, &RouterCounts::hedges,
        &RouterCounts::refusals, &RouterCounts::doors_blamed, &RouterCounts::false_answers,
        &RouterCounts::expired_answers}) {
    total.*count = operation(total.*count, other.*count);
  }
}

}  // namespace

RouterCounts& operator+=(RouterCounts& total, const RouterCounts& more) {
  combine(total, more, std::plus());
  return total;
}

Driver::Driver(const Setting& setting, std::size_t number, RowReader rows, SentLog sent_log,
               Handshaker& handshaker, std::shared_ptr<HeaderCache> headers)
    : setting_(setting),
      opening_(setting.local.cluster().genesis().opening),
      board_(setting.board),
      tally_(board_.tallies()[number]),
      details_(board_.details()[number]),
      gateways_(setting.assignment.gateways[number]),
      experience_(gateways_.size()),
      sent_log_(std::move(sent_log)),
      loop_("bench"),
      fleet_(setting.local.cluster(), loop_, handshaker, std::move(headers)),
      salt_{loop_.random(), loop_.random()},
      queue_(std::move(rows)),
      queue_watch_(loop_, queue_.pipe(), [this] { on_more_rows(); }),
      last_started_(loop_.now()) {}

DriverPool::Job Driver::job() {
  return {&loop_, [this] { return poll(); },
          [this] { return board_.last_due_us > 0 && board_.clock_us() > 0; }};
}

void Driver::require(const Expected<>& done) {
  if (!done) board_.fail(done.error());
}

std::optional<Time> Driver::poll() {
  const Time own_wake = tally_.is_connected ? send_due() : connect();
  const bool is_past_the_load = board_.last_due_us > 0 && board_.now_us() > board_.last_due_us;
  if (is_past_the_load && std::exchange(setting_.is_impatient, false)) fleet_.calm_down();
  const bool has_sent_all = queue_.has_ended() && rows_.empty();
  const bool has_heard_all =
      has_sent_all && calls_.empty() && waiting_captures_ == 0 &&
      (setting_.followers == 0 || (board_.now_us() >= board_.last_due_us && followers_.finish()));
  const Time fleet_wake = fleet_.poll();
  const auto is_out_of_patience = [&] {
    return board_.now_us() > std::max<u64>(board_.last_due_us, last_sent_us_) + answer_patience_us;
  };
  const bool is_over = has_sent_all && (has_heard_all || is_out_of_patience());
  if (is_over && calls_.empty() && waiting_captures_ > 0) require(failure("a capture was never answered"));
  if (is_over && !has_heard_all && calls_.empty() && setting_.followers > 0)
    require(failure("a follower never reached the end of its feed"));
  if (!is_over && !board_.has_failed()) return std::min({own_wake, fleet_wake, loop_.now() + longest_sleep});
  finish();
  return std::nullopt;
}

Time Driver::connect() {
  const Assignment& all = setting_.assignment;
  const std::size_t most_connecting = 1 + connecting_per_busy_thread * all.busy_threads / all.drivers();
  for (std::size_t index = 0; index < fleet_.size(); ++index) {
    if (!experience_[index].is_started && !fleet_.payer(index).refusal()) on_started(index);
  }
  while (fleet_.size() < experience_.size() && fleet_.size() < tally_.started_gateways + most_connecting) {
    const GatewayId id = gateways_[fleet_.size()];
    fleet_.add(id, *setting_.local.key(id), setting_.is_impatient);
  }
  // Spare doors are dialled last, and their handshakes would otherwise fall into the load.
  std::size_t with_all_doors = 0;
  for (std::size_t index = 0; index < fleet_.size(); ++index)
    with_all_doors += fleet_[index].router().has_all_doors() ? 1 : 0;
  if (with_all_doors > with_all_doors_) last_started_ = loop_.now();
  with_all_doors_ = std::max(with_all_doors_, with_all_doors);
  const Duration idle = loop_.now() - last_started_;
  for (std::size_t index = 0; index < fleet_.size(); ++index) {
    const Gateway& gateway = fleet_[index];
    const bool is_started = experience_[index].is_started;
    if (!is_started && idle > connect_patience) {
      require(failure("gateway {} cannot start: {}", gateways_[index], gateway.router().trouble()));
    }
    if (!is_started || (!gateway.router().has_all_doors() && idle < warm_door_patience)) return never;
  }
  for (std::size_t index = 0; index < fleet_.size(); ++index)
    counts_at_start_ += fleet_[index].router().counts();
  counts_at_start_.operations_sent += fleet_.operations_resent();
  tally_.is_connected = true;
  return never;
}

void Driver::on_started(std::size_t index) {
  const Position journal_size = fleet_.payer(index).position();
  experience_[index].is_started = true;
  experience_[index].journal_at_least = journal_size;
  raise_to(board_.first_position, journal_size);
  if (gateways_[index] < setting_.followers) followers_.add(index);
  ++tally_.started_gateways;
  last_started_ = loop_.now();
}

void Driver::on_more_rows() {
  require(queue_.on_readable());
  if (queue_.is_closed()) queue_watch_.set_reading(false);
  if (!rows_.empty()) return;
  require(queue_.read(rows_));
  publish_oldest();
}

Time Driver::send_due() {
  if (rows_.empty()) return never;
  const std::int64_t clock_us = board_.clock_us();
  const auto until_next = [&] { return Duration(static_cast<std::int64_t>(rows_.front().at_us) - clock_us); };
  std::vector<Calls::iterator> due;
  while (!rows_.empty() && until_next() <= 0us && due.size() < calls_per_turn) {
    gather(rows_.front(), due);
    rows_.pop_front();
    if (rows_.empty()) require(queue_.read(rows_));
  }
  for (const auto call : due) require(send(call));
  if (rows_.empty()) return never;
  return loop_.now() + Duration(static_cast<std::int64_t>(rows_.front().at_us) - board_.clock_us());
}

void Driver::gather(const Row& row, std::vector<Calls::iterator>& due) {
  ++waiting_rows_;
  for (auto earlier = due.rbegin(); earlier != due.rend() && (*earlier)->rows[0].at_us == row.at_us;
       ++earlier) {
    std::vector<Row>& batch = (*earlier)->rows;
    if (batch[0].gateway != row.gateway) continue;
    if (batch[0].op != Op::transfer || row.op != Op::transfer) break;
    if (batch.size() == limits::operations_per_call) break;
    return batch.push_back(row);
  }
  due.push_back(calls_.insert(calls_.end(), Call{{row}, setting_.assignment.places[row.gateway]->index}));
}

Expected<> Driver::send(Calls::iterator call) {
  const Row& row = call->rows.front();
  const bool has_room = waiting_rows_ <= most_waiting_rows;
  last_sent_us_ = board_.now_us();
  call->sent_us = has_room ? last_sent_us_ : row.at_us;
  tally_.offered += call->rows.size();
  raise_to(tally_.longest_lag_us, last_sent_us_ - row.at_us);
  details_.lags[Histogram::bucket_of(last_sent_us_ - row.at_us)] += call->rows.size();
  if (row.op == Op::resend) return send_again(call, has_room);
  call->known.journal_at_least = experience_[call->index].journal_at_least;
  if (row.op == Op::transfer) return send_transfers(call, has_room);
  send_read(call, has_room);
  return {};
}

Expected<> Driver::send_transfers(Calls::iterator call, bool has_room) {
  call->first_in_log = sent_log_.size(call->index);
  const Time date = has_room ? loop_.now() : Time{};
  const auto count = static_cast<u32>(call->rows.size());
  std::vector<Sent> transfers;
  transfers.reserve(count);
  for (const Row& row : call->rows) {
    transfers.push_back({row.a, row.b, row.amount, date, static_cast<u32>(transfers.size()), count});
    KEELHOLD_TRY(sent_log_.append(call->index, transfers.back()));
  }
  call->first = transfers.front();
  has_room ? pay(call, transfers) : give_up(call);
  return {};
}

Expected<> Driver::send_again(Calls::iterator call, bool has_room) {
  Row& row = call->rows.front();
  const u64 in_log = sent_log_.size(call->index) - row.a;
  auto transfers = sent_log_.read(call->index, in_log, 1);
  KEELHOLD_TRY(transfers);
  const Sent sent = transfers->front();
  row = {row.at_us, row.gateway, row.op, sent.debit, sent.credit, sent.amount};
  call->offset = sent.index;
  call->first_in_log = in_log - sent.index;
  if (sent.count > 1) transfers = sent_log_.read(call->index, call->first_in_log, sent.count);
  KEELHOLD_TRY(transfers);
  call->first = transfers->front();
  call->known = {board_.first_position,
                 call->first.id != 0 ? call->first.position + sent.index : no_position};
  has_room&& sent.date != Time{} ? pay(call, *transfers) : give_up(call);
  return {};
}

void Driver::pay(Calls::iterator call, std::span<const Sent> transfers) {
  u64 number = salt_[1] + call->first_in_log;
  PayRequest request{.key = dated_key(call->first.date, {salt_[0], number}), .told_id = call->first.id};
  request.operations.reserve(transfers.size());
  for (const Sent& sent : transfers) {
    const MakeTransfer transfer{sent.debit, sent.credit, sent.amount,
                                reference_for(gateways_[call->index], number++)};
    if (is_hold(*call, sent.index)) {
      request.operations.emplace_back(PlaceHold{transfer, hold_seconds});
    } else {
      request.operations.emplace_back(transfer);
    }
  }
  call->called = loop_.now();
  fleet_.pay(call->index, std::move(request),
             [this, call](const PayAnswer& answer) { on_paid(call, answer); });
}

void Driver::send_read(Calls::iterator call, bool has_room) {
  if (!has_room) return give_up(call);
  const Row& row = call->rows.front();
  fleet_.use(call->index)
      .statement(row.a, row.op == Op::statement ? row.b : 0, never,
                 [this, call](const auto& reply) { reply ? on_read(call, *reply) : give_up(call); });
}

void Driver::on_paid(Calls::iterator call, const PayAnswer& answer) {
  if (answer.status != PayStatus::decided) {
    if (is_final(answer.status))
      require(
          failure("wrong answer to gateway {}: its new key stands for another call", gateways_[call->index]));
    return give_up(call);
  }
  const u64 now_us = board_.now_us();
  const CallResult& result = answer.result;
  for (std::size_t place = call->offset; const Row& row : call->rows) {
    const Decision decision{result.id + place, result.position + place, result.verdict_of(place)};
    require(check(opening_, row, call->known, decision));
    write({row, decision.id, call->sent_us, now_us, decision.verdict, decision.position});
    if (setting_.followers > 0) board_.answer_times.note(decision.position, now_us);
    if (row.op == Op::transfer && decision.verdict == Verdict::ok && is_hold(*call, place))
      capture(call->index, decision.position);
    ++place;
  }
  Position& journal_at_least = experience_[call->index].journal_at_least;
  journal_at_least = std::max(journal_at_least, result.position + result.count);
  if (call->first.id == 0) {
    call->first.id = result.id;
    call->first.position = result.position;
    require(sent_log_.replace(call->index, call->first_in_log, call->first));
  }
  if (const auto trace = fleet_[call->index].trace_of_call(call->called); trace && !answer.is_replay)
    details_.stages.add(call->sent_us - call->rows.front().at_us, *trace, call->rows.size());
  tally_.answered += call->rows.size();
  board_.on_answer(now_us);
  close(call, now_us);
}

// It follows from the transfer's number, so that a resend has the same contents.
bool Driver::is_hold(const Call& call, std::size_t place) const {
  constexpr u64 stride = 37;
  return (gateways_[call.index] + call.first_in_log + place) * stride % 100 < setting_.hold_percent;
}

void Driver::capture(std::size_t index, Position hold) {
  ++waiting_captures_;
  fleet_.pay(index, {.key = new_dated_key(loop_), .operations = {CaptureHold{hold}}},
             [this, hold](const PayAnswer& answer) {
               --waiting_captures_;
               if (answer.status == PayStatus::decided && answer.result.verdict == Verdict::no_open_hold)
                 require(failure("wrong answer: the hold at position {} is not open", hold));
             });
}

void Driver::on_read(Calls::iterator call, const AccountReply& reply) {
  const u64 now_us = board_.now_us();
  require(check(opening_, call->rows.front(), call->known, reply));
  Position& journal_at_least = experience_[call->index].journal_at_least;
  journal_at_least = std::max(journal_at_least, reply.position);
  write({call->rows.front(), 0, call->sent_us, now_us, reply.verdict, reply.position, &reply});
  ++tally_.answered;
  board_.on_answer(now_us);
  close(call, now_us);
}

// The rows count as having waited the longest that bench waits, at least, so that they show in percentiles.
void Driver::give_up(Calls::iterator call) {
  TransferId id = call->first.id != 0 ? call->first.id + call->offset : 0;
  for (const Row& row : call->rows) write({row, id == 0 ? 0 : id++, std::max(call->sent_us, row.at_us)});
  tally_.unknown += call->rows.size();
  close(call, std::max(board_.now_us(), call->rows.front().at_us + answer_patience_us));
}

void Driver::close(Calls::iterator call, u64 now_us) {
  const u64 wait_us = now_us - call->rows.front().at_us;
  const std::size_t bucket = Histogram::bucket_of(wait_us);
  tally_.waits[bucket] += call->rows.size();
  details_.waits[kind_of(call->rows)][bucket] += call->rows.size();
  experience_[call->index].waits.add_to_bucket(bucket, call->rows.size());
  raise_to(tally_.longest_wait_us, wait_us);
  waiting_rows_ -= call->rows.size();
  calls_.erase(call);
  publish_oldest();
}

void Driver::publish_oldest() {
  const u64 next_us = rows_.empty() ? no_time_us : rows_.front().at_us;
  tally_.oldest_waiting_us = calls_.empty() ? next_us : calls_.front().rows.front().at_us;
}

void Driver::write(const RecordLine& line) {
  if (!setting_.record) return;
  append_line(record_, line);
  if (record_.size() >= record_buffer_bytes) flush_record();
}

// Whole lines in one appending write, so that those of other drivers cannot come between.
void Driver::flush_record() {
  require(write_all(setting_.record, bytes_of({record_.data(), record_.size()}), "the record"));
  record_.clear();
}

void Driver::finish() {
  queue_watch_.set_reading(false);
  if (!calls_.empty()) board_.on_giving_up(board_.now_us());
  while (!calls_.empty()) give_up(calls_.begin());
  flush_record();
  for (std::size_t index = 0; index < fleet_.size(); ++index) {
    tally_.counts += fleet_[index].router().counts();
    const Histogram& waits = experience_[index].waits.whole();
    if (waits.count() < rows_for_a_gateways_p99) continue;
    tally_.worst_gateway_p99_us = std::max(tally_.worst_gateway_p99_us, waits.percentile(0.99));
  }
  tally_.counts.operations_sent += fleet_.operations_resent();
  combine(tally_.counts, counts_at_start_, std::minus());
}

}  // namespace keelhold::bench
