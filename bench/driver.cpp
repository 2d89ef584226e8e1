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
constexpr Duration least_turn = 400us;
constexpr u64 rows_for_a_gateways_p99 = 200;

// Real references are opaque, so these must not be zeros that compress.
Reference reference_for(GatewayId gateway, TransferId id) {
  const u64 mixed = (id ^ (u64{gateway} << 40)) * 0x9e3779b97f4a7c15;
  return std::bit_cast<Reference>(std::array<u64, 2>{mixed, std::rotl(mixed, 29) * 0xbf58476d1ce4e5b9});
}

void combine(RouterCounts& total, const RouterCounts& other, const auto& operation) {
  for (u64 RouterCounts::* count :
       {&RouterCounts::requests, &RouterCounts::operations_sent, &RouterCounts::canaries,
        &RouterCounts::hedges, &RouterCounts::refusals, &RouterCounts::doors_blamed,
        &RouterCounts::false_answers, &RouterCounts::expired_answers}) {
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
      queue_(std::move(rows)),
      queue_watch_(loop_, queue_.pipe(), [this] { on_more_rows(); }),
      last_started_(loop_.now()) {}

void Driver::run() {
  loop_.set_least_turn(least_turn);
  loop_.run([this] { return poll(); });
  finish();
}

void Driver::require(const Expected<>& done) {
  if (!done) board_.fail(done.error());
}

Time Driver::poll() {
  const Time own_wake = tally_.is_connected ? send_due() : connect();
  const bool is_past_the_load = board_.last_due_us > 0 && board_.now_us() > board_.last_due_us;
  if (is_past_the_load && std::exchange(setting_.is_impatient, false)) fleet_.calm_down();
  const Time fleet_wake = fleet_.poll();
  const auto is_out_of_patience = [&] {
    return board_.now_us() > std::max<u64>(board_.last_due_us, last_sent_us_) + answer_patience_us;
  };
  const bool is_over = queue_.has_ended() && rows_.empty() && (calls_.empty() || is_out_of_patience());
  if (is_over || board_.has_failed()) loop_.stop();
  return std::min({own_wake, fleet_wake, loop_.now() + longest_sleep});
}

Time Driver::connect() {
  const Assignment& all = setting_.assignment;
  const std::size_t most_connecting = 1 + connecting_per_busy_thread * all.busy_threads / all.drivers();
  while (fleet_.size() < experience_.size() && fleet_.size() < tally_.started_gateways + most_connecting) {
    const std::size_t index = fleet_.size();
    const GatewayId id = gateways_[index];
    fleet_.add(id, *setting_.local.key(id), setting_.first_id, setting_.is_impatient)
        .start(never, [this, index](const auto& attested) { on_started(index, attested->header); });
  }
  const Duration idle = loop_.now() - last_started_;
  for (std::size_t index = 0; index < fleet_.size(); ++index) {
    const Gateway& gateway = fleet_[index];
    if (!gateway.is_started() && idle > connect_patience) {
      require(failure("gateway {} cannot start: {}", gateways_[index], gateway.router().trouble()));
    }
    if (!gateway.is_started() || (!gateway.router().has_all_doors() && idle < warm_door_patience))
      return never;
  }
  TransferId highest_id = 0;
  for (std::size_t index = 0; index < fleet_.size(); ++index) {
    counts_at_start_ += fleet_[index].router().counts();
    highest_id = std::max(highest_id, fleet_[index].next_id());
  }
  counts_at_start_.operations_sent += fleet_.operations_resent();
  if (highest_id > setting_.first_id) require(setting_.local.reserve_from(highest_id));
  tally_.is_connected = true;
  return never;
}

void Driver::on_started(std::size_t index, const BlockHeader& header) {
  experience_[index].journal_at_least = header.journal_size;
  raise_to(board_.first_position, header.journal_size);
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
  return row.op == Op::transfer ? send_transfers(call, has_room) : send_read(call, has_room);
}

Expected<> Driver::send_transfers(Calls::iterator call, bool has_room) {
  Gateway& gateway = fleet_.use(call->index);
  call->first_id = has_room ? gateway.next_id() : 0;
  call->first_in_log = sent_log_.size(call->index);
  if (call->first_in_log + call->rows.size() > LocalGateways::ids_per_block) {
    return failure("a gateway sends at most {} transfers in one run", LocalGateways::ids_per_block);
  }
  std::vector<Payment> payments;
  payments.reserve(call->rows.size());
  for (const Row& row : call->rows) {
    const TransferId id = has_room ? call->first_id + payments.size() : 0;
    payments.push_back({row.a, row.b, row.amount, reference_for(row.gateway, id)});
    KEELHOLD_TRY(sent_log_.append(call->index, {id, row.a, row.b, row.amount}));
  }
  if (has_room)
    return gateway.transfer(payments, never, [this, call](auto replies) { on_transfers(call, replies); });
  give_up(call);
  return {};
}

Expected<> Driver::send_again(Calls::iterator call, bool has_room) {
  Row& row = call->rows.front();
  call->first_in_log = sent_log_.size(call->index) - row.a;
  const auto sent = sent_log_.at(call->index, call->first_in_log);
  KEELHOLD_TRY(sent);
  row = {row.at_us, row.gateway, row.op, sent->debit, sent->credit, sent->amount};
  call->first_id = sent->id;
  call->known = {board_.first_position, sent->position};
  if (has_room && sent->id != 0) {
    const Transfer transfer{sent->id, row.a, row.b, row.amount, reference_for(row.gateway, sent->id)};
    return fleet_.use(call->index).ask_again(transfer, never, [this, call](const TransferReply& reply) {
      on_transfers(call, {&reply, 1});
    });
  }
  give_up(call);
  return {};
}

Expected<> Driver::send_read(Calls::iterator call, bool has_room) {
  const Row& row = call->rows.front();
  if (has_room) {
    return fleet_.use(call->index)
        .statement(row.a, row.op == Op::statement ? row.b : 0, never,
                   [this, call](const auto& reply) { on_read(call, *reply); });
  }
  give_up(call);
  return {};
}

void Driver::on_transfers(Calls::iterator call, std::span<const TransferReply> replies) {
  const u64 now_us = board_.now_us();
  Position& journal_at_least = experience_[call->index].journal_at_least;
  for (std::size_t place = 0; place < replies.size(); ++place) {
    const TransferReply& reply = replies[place];
    const Row& row = call->rows[place];
    require(check(opening_, row.gateway, call->known, reply));
    journal_at_least = std::max(journal_at_least, reply.position + 1);
    sent_log_.set_position(call->index, call->first_in_log + place, reply.position);
    write({row, reply.transfer.id, call->sent_us, now_us, reply.outcome, reply.position});
  }
  if (const auto& trace = replies.back().trace)
    details_.stages.add(call->sent_us - call->rows.front().at_us, *trace, replies.size());
  tally_.answered += replies.size();
  board_.on_answer(now_us);
  close(call, now_us);
}

void Driver::on_read(Calls::iterator call, const AccountReply& reply) {
  const u64 now_us = board_.now_us();
  require(check(opening_, call->rows.front(), call->known, reply));
  Position& journal_at_least = experience_[call->index].journal_at_least;
  journal_at_least = std::max(journal_at_least, reply.position);
  write({call->rows.front(), 0, call->sent_us, now_us, reply.outcome, reply.position, &reply});
  ++tally_.answered;
  board_.on_answer(now_us);
  close(call, now_us);
}

// The rows count as having waited the longest that bench waits, at least, so that they show in percentiles.
void Driver::give_up(Calls::iterator call) {
  TransferId id = call->first_id;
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
    const Histogram& waits = experience_[index].waits;
    if (waits.count() < rows_for_a_gateways_p99) continue;
    tally_.worst_gateway_p99_us = std::max(tally_.worst_gateway_p99_us, waits.percentile(0.99));
  }
  tally_.counts.operations_sent += fleet_.operations_resent();
  combine(tally_.counts, counts_at_start_, std::minus());
}

}  // namespace keelhold::bench
