#include "check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "id_set.hpp"
#include "model.hpp"
#include "row_sorter.hpp"

namespace checker {
namespace {

constexpr size_t lookahead = 8;

std::string describe(const Entry& entry) {
  const auto& [gateway, id, debit, credit, amount] = entry.transfer;
  return fmt::format("{},{},{},{},{},{},{}", entry.position, gateway, id, debit, credit, amount,
                     name(entry.outcome));
}

class Check {
 public:
  explicit Check(const Options& options) : options_(options), answers_(options.rows_in_memory) {}

  Totals run() {
    JournalReader journal(options_.journal);
    const Entry* entry = options_.longest_statement ? replay_history(journal) : journal.next();
    for (const auto& path : options_.records) read_record(path);
    answers_.finish_adding();
    for (; entry != nullptr; entry = next_entry(journal)) {
      meet_answers_before({entry->position, true});
      replay(*entry);
      // A record has only transfers. One that claims another entry's place is found lost at the next turn.
      if (entry->type == Type::transfer) meet_senders(*entry);
    }
    meet_answers_before({UINT64_MAX, true});
    if (answers_.peek() != nullptr) fail_as_lost(*answers_.peek());
    return totals_;
  }

 private:
  // Each record has a clock of its own.
  struct Record {
    uint64_t first_position;
    // Of the requests at earlier places, the one that was sent last.
    std::optional<Row> sent_last;
  };

  [[noreturn]] void fail(std::string_view promise, const Row& row, std::string_view detail) const {
    throw Violation(fmt::format("{}: {}:{}: {}", promise, options_.records[row.record], row.line, detail));
  }

  [[noreturn]] static void fail(std::string_view promise, const Entry& entry, std::string_view detail) {
    throw Violation(fmt::format("{}: entry {}: {}", promise, describe(entry), detail));
  }

  [[noreturn]] void fail_as_lost(const Row& row) const {
    fail("lost transfer", row, fmt::format("the journal has no entry at {}", row.position));
  }

  const Entry* next_entry(JournalReader& journal) const {
    if (const Entry* later = journal.peek(lookahead)) {
      model_->prefetch(later->transfer.debit);
      model_->prefetch(later->transfer.credit);
    }
    return journal.next();
  }

  // Returns the first entry that a record may speak of.
  const Entry* replay_history(JournalReader& journal) {
    for (const auto& path : options_.records) {
      BlockReader reader(path);
      take_header(reader);
    }
    for (uint64_t account = 0; account < shape_.accounts; ++account) {
      model_->remember_newest(account, *options_.longest_statement + 1);
    }
    const Entry* entry = journal.next();
    for (; entry != nullptr && entry->position < recorded_from_; entry = next_entry(journal)) replay(*entry);
    return entry;
  }

  RecordHeader take_header(BlockReader& record) {
    LineReader reader = record.take_first_line();
    auto header = read_header(reader);
    if (!model_) model_.emplace(shape_ = header.shape);
    // A run may use only some of the gateways.
    header.shape.gateways = shape_.gateways = std::max(shape_.gateways, header.shape.gateways);
    if (header.shape != shape_) reader.fail("a record of another ledger");
    model_->open_with_gateways(shape_.gateways);
    model_->take_founding_keys(options_.founding_keys);
    recorded_from_ = std::min(recorded_from_, options_.whole_journal ? 0 : header.first_position);
    return header;
  }

  void read_record(const std::string& path) {
    BlockReader reader(path);
    const auto header = take_header(reader);
    records_.push_back({header.first_position});
    ParsedLines<Row> rows(reader, read_rows);
    while (Row* row = rows.next()) {
      row->record = static_cast<uint16_t>(records_.size() - 1);
      take(*row);
    }
  }

  void take(const Row& row) {
    if (row.op == Op::transfer && row.write.id != 0 && !sent_ids_.insert(row.gateway, row.write.id)) {
      fail("id reused", row, "another transfer got this id too");
    }
    if (row.outcome == Outcome::unknown) {
      ++totals_.unknown;
      if (row.op == Op::transfer) unanswered_.emplace(waiting_place(row), row);
      return;
    }
    if (row.op == Op::statement && row.statement.length > options_.longest_statement.value_or(UINT64_MAX)) {
      throw BadInput(fmt::format("line {} lists more entries than --longest-statement", row.line));
    }
    // One more than it lists, to see whether it left any out.
    if (row.op == Op::statement) model_->remember_newest(row.a, row.statement.length + 1);
    if (last_position_ >= row.position) {
      fail("not linearizable", row, "its position was taken before the run began");
    }
    answers_.add(row);
  }

  // The journal has no entry between the last one replayed and `end`, so only reads may be there.
  void meet_answers_before(std::pair<uint64_t, bool> end) {
    while (answers_.peek() != nullptr && place(*answers_.peek()) < end) {
      for (const Row& row : pop_place(place(*answers_.peek()))) {
        if (!row.is_read()) fail_as_lost(row);
        check_read(row);
      }
      check_real_time();
    }
  }

  const std::vector<Row>& pop_place(std::pair<uint64_t, bool> wanted) {
    here_.clear();
    while (answers_.peek() != nullptr && place(*answers_.peek()) == wanted) here_.push_back(answers_.pop());
    return here_;
  }

  void check_read(const Row& row) {
    ++totals_.reads;
    const auto outcome = model_->read_outcome(row.gateway, row.a);
    if (row.outcome != outcome)
      fail("wrong read outcome", row, fmt::format("the rules say {}", name(outcome)));
    if (outcome != Outcome::ok) return;
    if (row.op == Op::balance && row.balance != model_->balance(row.a)) {
      fail("wrong balance", row, fmt::format("the replay gives {}", model_->balance(row.a)));
    }
    if (row.op == Op::statement && row.statement != model_->statement(row.a, row.b)) {
      fail("wrong statement", row, "the replay gives other entries");
    }
  }

  void replay(const Entry& entry) {
    ++totals_.entries;
    if (last_position_ >= entry.position) fail("journal out of order", entry, "positions must rise");
    last_position_ = entry.position;
    if (entry.transfer.gateway >= model_->gateways()) fail("invented transfer", entry, "no such gateway");
    const bool has_id = entry.type == Type::transfer || entry.transfer.id != 0;
    if (has_id && !settled_ids_.insert(entry.transfer.gateway, entry.transfer.id)) {
      fail("id settled twice", entry, "an earlier entry has this gateway and id");
    }
    try {
      const auto outcome = model_->settle(entry);
      if (entry.outcome != outcome)
        fail("wrong verdict", entry, fmt::format("the replay gives {}", name(outcome)));
    } catch (const ImpossibleEntry& flaw) {
      fail("impossible entry", entry, flaw.what());
    }
  }

  // A gateway learns a transfer's id with its answer. So an unanswered one is known by its id only if a
  // resend told it, and otherwise by its contents. Of equal ones, the first that was sent is the first to be
  // settled.
  using WaitingPlace = std::tuple<Transfer, uint64_t, uint64_t>;

  WaitingPlace waiting_place(const Row& row) const {
    const Transfer name = row.write.id == 0 ? row.transfer() : Transfer{row.gateway, row.write.id, 0, 0, 0};
    return {name, records_[row.record].first_position, row.sent_us};
  }

  std::multimap<WaitingPlace, Row>::iterator find_unanswered(const Entry& entry) {
    const auto& [gateway, id, debit, credit, amount] = entry.transfer;
    for (const Transfer& name :
         {Transfer{gateway, id, 0, 0, 0}, Transfer{gateway, 0, debit, credit, amount}}) {
      const auto found = unanswered_.lower_bound({name, 0, 0});
      if (found != unanswered_.end() && std::get<Transfer>(found->first) == name) return found;
    }
    return unanswered_.end();
  }

  void meet_senders(const Entry& entry) {
    for (const Row& row : pop_place({entry.position, true})) {
      ++(row.op == Op::resend ? totals_.resends : totals_.transfers);
      if (row.transfer() != entry.transfer || row.outcome != entry.outcome) {
        fail("answer differs from journal", row, fmt::format("the journal has {}", describe(entry)));
      }
    }
    // A resend accounts for no entry, or one that paid a second time would go unnoticed.
    bool has_sender = std::ranges::count(here_, Op::transfer, &Row::op) > 0;
    if (const auto found = has_sender ? unanswered_.end() : find_unanswered(entry);
        found != unanswered_.end()) {
      const auto node = unanswered_.extract(found);
      has_sender = true;
      ++totals_.unknown_but_settled;
      Row& row = here_.emplace_back(node.mapped());
      row.position = entry.position;
      row.write.id = entry.transfer.id;
      if (row.transfer() != entry.transfer) {
        fail("altered transfer", row, fmt::format("the journal has {}", describe(entry)));
      }
    }
    if (!has_sender && !here_.empty() && entry.position >= recorded_from_)
      fail("resend paid again", here_.front(), "no transfer accounts for its entry");
    if (!has_sender && entry.position >= recorded_from_)
      fail("invented transfer", entry, "no client sent it");
    check_real_time();
  }

  // Nothing may be answered before a request at an earlier place was even sent.
  void check_real_time() {
    for (const Row& row : here_) {
      const auto& [first_position, sent_last] = records_[row.record];
      if (row.op != Op::resend && row.position < first_position) {
        fail("not linearizable", row, "its position was taken before the run began");
      }
      if (sent_last && row.done_us < sent_last->sent_us) {
        fail("not linearizable", *sent_last,
             fmt::format("it is ordered before line {}, which was answered before it was sent", row.line));
      }
    }
    for (const Row& row : here_) {
      auto& sent_last = records_[row.record].sent_last;
      // A resend rightly gets a place from before it was sent.
      if (row.op != Op::resend && (!sent_last || sent_last->sent_us < row.sent_us)) sent_last = row;
    }
  }

  const Options& options_;
  Shape shape_{};
  std::optional<Model> model_;
  std::vector<Record> records_;
  uint64_t recorded_from_ = UINT64_MAX;
  RowSorter answers_;
  std::multimap<WaitingPlace, Row> unanswered_;
  IdSet sent_ids_, settled_ids_;
  std::optional<uint64_t> last_position_;
  // The rows at the place that the replay has reached.
  std::vector<Row> here_;
  Totals totals_;
};

}  // namespace

Totals check(const Options& options) {
  return Check(options).run();
}

}  // namespace checker
