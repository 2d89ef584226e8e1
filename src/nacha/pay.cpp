#include "nacha/pay.hpp"

#include "base/overloaded.hpp"
#include "client/text_forms.hpp"
#include "nacha/checks.hpp"
#include "nacha/earlier_runs.hpp"
#include "nacha/originals.hpp"
#include "nacha/payments.hpp"
#include "payroll/lasting_keys.hpp"

namespace keelhold::nacha {
namespace {

// About 18,000 entries, which keeps a door busy between distant sites.
constexpr std::size_t max_parts_in_flight = 128;
// What is in flight when the payer's trouble begins is declined for good. So beyond one part, that is no more
// than this share of the room that is left. See journal/nacha-files-that-wait.md.
constexpr int shares_of_room = 16;

class Run {
 public:
  Run(Session& session, const File& file, const PayOptions& options)
      : session_(session),
        file_(file),
        options_(options),
        parts_(file),
        is_decided_(parts_.count()),
        has_returns_(parts_.count()),
        sums_(parts_.count()) {
    report_.name = parts_.name();
    report_.fates.resize(file.entries().size());
  }

  Outcome<Report> run(Files& key_files) {
    return session_.read_listings()
        .and_then([&] { return check_debits(file_, session_.own().listing.routing); })
        .and_then([&] { return read_means(); })
        .and_then([&] { return raise_debt_to_highest(); })
        .and_then([&] { return open_book(key_files); })
        .and_then([&] { return read_earlier(); })
        .and_then([&] { return plan(); })
        .and_then([&] { return options_.is_dry_run ? Outcome<>() : send_parts(); })
        .map([&] {
          session_.acting().save_keys(*payer_);
          return std::move(report_);
        });
  }

 private:
  // What the ledger has under a part's key.
  struct Answer {
    std::size_t part = 0;
    bool is_known = false;
    std::vector<CallOperation> operations;
    CallResult result;  // it counts no operation if the key is unused
    bool is_replay = true;
  };

  // Before the parts, so that what another run pays meanwhile is never both missing and still needed.
  Outcome<> read_means() {
    const AccountId account = options_.debit.value_or(session_.own().listing.inbox);
    return session_.read({ReadMember{}, ReadRights{}, ReadBalance{account}})
        .map([&](const Readings& readings) {
          const std::vector<ReadResult>& reads = readings.reads;
          means_ = {std::get<MemberReading>(reads.at(0)), std::get<RightsReading>(reads.at(1)), account,
                    reads.at(2)};
          admissions_ = options_.admissions.value_or(readings.admissions);
          ledger_time_ = readings.attested->header.time;
        });
  }

  // The ledger holds the cap against the highest debt that settling the closed windows will leave.
  Outcome<> raise_debt_to_highest() {
    if (!means_.member.limits.net_debit_cap) return {};
    ActingGateway& acting = session_.acting();
    __int128 rise = 0;
    __int128 rise_once_closed = 0;
    for (WindowNumber window = means_.member.window; window > 0; --window) {
      const auto readings = session_.read({ReadWindow{window}});
      if (!readings) return tl::unexpected(readings.error());
      const auto* reading = std::get_if<WindowReading>(&readings->reads.front());
      if (reading == nullptr || reading->state == WindowState::settled) break;
      if (reading->state == WindowState::open) {
        rise_once_closed = std::max<__int128>(0, reading->totals.net());
        continue;
      }
      const auto event = acting.await<PageEntry>(
          [&](auto done) { acting.gateway.entry_at(reading->entry, session_.deadline(), std::move(done)); });
      const auto entry = event ? decode_view(event->view) : failure("it was not read");
      const auto* closing = entry ? std::get_if<tail::Window>(&entry->tail) : nullptr;
      if (closing == nullptr) return session_.unread(ReadError::unavailable);
      rise = std::max<__int128>(0, rise + closing->totals.net());
      rise_once_closed = std::max<__int128>(0, rise_once_closed + closing->totals.net());
    }
    means_.debt_once_closed = means_.member.debt.value() + rise_once_closed;
    means_.member.debt += rise;
    return {};
  }

  Outcome<> open_book(Files& key_files) {
    report_.book = options_.book.value_or(means_.member.first_book.value_or(0));
    payer_ = &session_.acting().gateway.open_book(
        lasting_keys(report_.book, parts_.not_before(), session_.now()), &key_files);
    session_.wait([&] { return payer_->refusal() != PayStatus::not_ready; });
    if (!payer_->refusal()) return {};
    if (payer_->refusal() == PayStatus::wrong_book) return session_.unread(ReadError::wrong_book);
    return session_.unread(payer_->refusal() == PayStatus::not_admitted ? ReadError::not_admitted
                                                                        : ReadError::unavailable);
  }

  // Starts the undecided parts in [first, end), many at a time, and gives `take` each answer. It starts
  // no more once the payer is in trouble.
  template <class Start, class Take>
  Outcome<> for_parts(std::size_t first, std::size_t end, Start start, Take take) {
    __int128 sum_in_flight = 0;
    for (std::size_t in_flight = 0; (first < end && !trouble_) || in_flight > 0;) {
      for (; first < end && !trouble_ && in_flight < max_parts_in_flight; ++first) {
        if (is_decided_[first]) continue;
        if (in_flight > 0 && (sum_in_flight + sums_[first]) * shares_of_room > room_) break;
        // No read tells how much of `max_returns` is left.
        if (in_flight > 0 && has_returns_[first]) break;
        if (auto started = start(first); !started) return started;
        ++in_flight;
        sum_in_flight += sums_[first];
      }
      bool has_answer = false;
      payer_->repeat_while_reading_back(
          [&] { return has_answer = session_.wait([&] { return in_flight == 0 || !answers_->empty(); }); });
      if (!has_answer) return session_.unread(ReadError::unavailable);
      for (const Answer& answer : std::exchange(*answers_, {})) {
        if (!answer.is_known) return session_.unread(ReadError::unavailable);
        if (auto took = take(answer); !took) return took;
        --in_flight;
        sum_in_flight -= sums_[answer.part];
        room_ -= sums_[answer.part];
      }
    }
    return {};
  }

  KeyDigest digest_of(std::size_t part) const {
    return key_digest(session_.acting().client.trust().cluster().ledger_id(), report_.book,
                      parts_.key_of(part));
  }

  Outcome<> read_earlier() {
    const auto find = [&](std::size_t part) {
      const KeyDigest key = digest_of(part);
      auto tell = [answers = answers_, part, key](ReadReply<RecordedCall> call) {
        if (call && call->key == key)
          return answers->push_back({part, true, std::move(call->operations), std::move(call->result)});
        answers->push_back({part, !call && call.error() == ReadError::not_found});
      };
      payer_->find(std::bit_cast<std::array<KeyPrefix, 2>>(key).front(), never, std::move(tell));
      return Outcome<>();
    };
    const auto take = [&](const Answer& answer) {
      return answer.result.count > 0 ? take_in(answer) : Outcome<>();
    };
    if (parts_.count() == 0) return {};
    return for_parts(0, 1, find, take).and_then([&] {
      return is_decided_.front() ? for_parts(1, parts_.count(), find, take) : Outcome<>();
    });
  }

  tl::unexpected<Failure> taken(std::string_view difference) const {
    return refuse(
        "a file with this origin, date, time and modifier ({}) has been paid, in whole or in part, and {}. "
        "Pay "
        "that file as it was, or give a new file another file ID modifier",
        parts_.name(), difference);
  }

  // Gives the part's entries their fates, if the call is this file's.
  Outcome<> take_in(const Answer& answer) {
    const std::size_t first = Parts::first_of(answer.part);
    const std::size_t end = parts_.end_of(answer.part);
    const auto other = [&] { return taken("it has other entries"); };
    if (answer.operations.empty() || answer.operations.size() != answer.result.count) return other();
    for (std::size_t index = first; index < end; ++index) report_.fates[index] = {without_call(index)};
    for (std::size_t place = 0; place < answer.operations.size(); ++place) {
      const CallOperation& operation = answer.operations[place];
      if (operation == CallOperation(parts_.marker_of(answer.part))) continue;
      const auto index =
          parts_.entry_of(std::visit(Overloaded{[](const MakePayment& one) { return one.reference; },
                                                [](const ReturnPayment& one) { return one.reference; },
                                                [](const auto& /*one*/) { return Reference{}; }},
                                     operation));
      if (!index || *index < first || *index >= end) return other();
      const FileEntry& entry = file_.entries()[*index];
      const auto* payment = answer.is_replay ? std::get_if<MakePayment>(&operation) : nullptr;
      const auto parties = payment != nullptr ? session_.acting().payments.open(*payment) : std::nullopt;
      if (parties && parties->creditor.account != detail::account.text(entry.records))
        return taken(fmt::format("it has another DFI account number on line {}", entry.line));
      // A run that knew of an earlier return has recorded that so.
      if (payment != nullptr && payment->amount == 0 && entry.amount() > 0)
        report_.returned_earlier.insert(*index);
      const Verdict verdict = answer.result.verdict_of(place);
      const Status if_ok = answer.is_replay ? Status::already_paid : Status::paid;
      report_.fates[*index] = {verdict == Verdict::ok ? if_ok : Status::declined, verdict,
                               answer.result.position + place};
    }
    is_decided_[answer.part] = true;
    decided_entries_ += end - first;
    options_.on_progress(decided_entries_, file_.entries().size());
    return {};
  }

  Status without_call(std::size_t index) const {
    return file_.entries()[index].kind == EntryKind::debit ? Status::offset : Status::rest;
  }

  // Decides which entries the undecided parts are to have, and whether those can be paid now.
  Outcome<> plan() {
    const bool has_open_parts = decided_entries_ < file_.entries().size();
    if (auto recalled = recall_handed_on(); !recalled) return recalled;
    if (auto searched = has_open_parts ? look_back() : Outcome<>(); !searched) return searched;
    Needs needs;
    for (std::size_t index = 0; index < report_.fates.size(); ++index) {
      if (auto planned = plan_entry(index, needs); !planned) return planned;
    }
    const auto is_to_pay = [&](std::size_t index) { return report_.fates[index].status == Status::unpaid; };
    if (!options_.is_dry_run && !means_.key.key.rights.pay && has_open_parts)
      return tl::unexpected(Failure{Failure::Kind::no_right});
    if (const auto rest = rest_file(file_, report_); !rest)
      return refuse("its rest cannot be written, since {}", rest.error().message);
    room_ = sure_room(means_, needs);
    auto checked = check_dates(file_, is_to_pay, std::min(session_.now(), ledger_time_)).and_then([&] {
      return check_means(means_, needs, options_.may_read);
    });
    if (!checked && decided_entries_ > 0) {
      checked.error().why += fmt::format(". Earlier runs have decided {} entries, and {} are still open",
                                         decided_entries_, file_.entries().size() - decided_entries_);
    }
    return checked;
  }

  Outcome<> recall_handed_on() {
    if (!options_.earlier) return {};
    return find_handed_on(file_, report_.fates, *options_.earlier).map([&](HandedOn handed_on) {
      for (const std::size_t index : handed_on.rest) report_.fates[index].status = Status::rest;
      for (const std::size_t index : handed_on.returned) {
        if (report_.fates[index].status == Status::unpaid)
          report_.fates[index] = {Status::declined, Verdict::invalid};
      }
      report_.returned_earlier.merge(handed_on.returned);
    });
  }

  // At what a recovery may have lost, and for the originals of returns.
  Outcome<> look_back() {
    const auto lost = lost_until(session_, means_.member.sequence);
    if (!lost) return tl::unexpected(lost.error());
    const auto is_open = [&](std::size_t index) { return report_.fates[index].status == Status::unpaid; };
    const bool may_have_run = !options_.earlier && parts_.not_before() <= *lost;
    for (std::size_t index = 0; may_have_run && index < report_.fates.size(); ++index) {
      if (!is_open(index) || file_.entries()[index].kind != EntryKind::credit) continue;
      return refuse(
          "the recovery of {} may have lost a run of this file, whose rest or returns must not be paid as "
          "well. "
          "Give `keelhold pay-file` each such file that a run wrote before then, or else give `none`, as "
          "`earlier`",
          format_time(*lost));
    }
    return find_originals(session_, file_, parts_, {means_.member.sequence, *lost, means_.account, is_open})
        .map([&](std::map<std::size_t, ReturnPayment> found) { returns_ = std::move(found); });
  }

  Outcome<> plan_entry(std::size_t index, Needs& needs) {
    const FileEntry& entry = file_.entries()[index];
    Status& status = report_.fates[index].status;
    const auto back = returns_.find(index);
    const ListingReading* payee = session_.of_routing(entry.routing());
    const bool is_carried = back != returns_.end() || (entry.kind == EntryKind::credit && payee != nullptr);
    if (status == Status::unpaid && !is_carried) {
      status = without_call(index);
      if (status == Status::rest && options_.earlier && !options_.earlier->empty()) {
        return refuse(
            "line {} is in no earlier file, and cannot be paid, since {}. Give the earlier rest too. If it "
            "lacks that line, wait until what the recovery lost has been repeated",
            entry.line, why_rest(entry));
      }
    }
    if (status == Status::rest && !options_.takes_rest && !options_.is_dry_run) {
      return refuse(
          "line {} is for your ACH operator, since {}. Ask for the file of such entries, with `rest`",
          entry.line, why_rest(entry));
    }
    if (status != Status::unpaid) return {};
    const bool is_return = back != returns_.end();
    if (!is_return && !options_.debit)
      return refuse("line {} is a credit: name the paying account, with `debit`", entry.line);
    const bool is_own = payee == &session_.own();
    if (is_own && means_.account == (is_return ? back->second.credit : payee->listing.inbox)) {
      return refuse("line {} pays this member's own account {}, so name another paying account, with `debit`",
                    entry.line, means_.account);
    }
    sums_[index / Parts::entries_per_part] += entry.amount();
    if (is_return) has_returns_[index / Parts::entries_per_part] = true;
    needs.total += entry.amount();
    if (!is_own) needs.to_others += entry.amount();
    return {};
  }

  std::string why_rest(const FileEntry& entry) const {
    if (entry.kind == EntryKind::other)
      return "the ledger carries only credits of the classes PPD, CCD and WEB, and their returns";
    if (session_.of_routing(entry.routing()) == nullptr)
      return fmt::format("no member has the routing number {}", format_routing(entry.routing()));
    if (entry.kind == EntryKind::credit) return "an earlier run has left it out";
    return "no payment of the last 30 days has its original trace number, routing number, account and amount";
  }

  Outcome<std::vector<CallOperation>> operations_of(std::size_t part) {
    std::vector<CallOperation> operations;
    KeyDigest call = digest_of(part);
    for (std::size_t index = Parts::first_of(part); index < parts_.end_of(part); ++index) {
      const bool is_returned = report_.returned_earlier.contains(index);
      if (report_.fates[index].status != Status::unpaid && !is_returned) continue;
      if (const auto back = returns_.find(index); back != returns_.end()) {
        operations.emplace_back(back->second);
        continue;
      }
      const FileEntry& entry = file_.entries()[index];
      call.back() = static_cast<u8>(index);  // so that two equal credits look unrelated
      PaymentOrder order = order_for(entry, means_.account, parts_.reference_of(index));
      // The ledger declines that. If the call lacked it, a later run would put it in the rest.
      if (is_returned) order.payment.amount = 0;
      auto sealed = session_.acting().payments.seal(order, call,
                                                    {session_.own(), session_.of_routing(entry.routing())});
      if (!sealed) return session_.unread(sealed.error());
      operations.emplace_back(std::move(*sealed));
    }
    if (operations.empty()) operations.emplace_back(parts_.marker_of(part));
    return operations;
  }

  Outcome<> send(std::size_t part) {
    auto operations = session_.read_listings().and_then([&] { return operations_of(part); });
    if (!operations) return tl::unexpected(operations.error());
    if (payer_->admissions() != admissions_) return session_.unread(ReadError::unavailable);
    has_sent_ = true;
    auto tell = [answers = answers_, part, sent = *operations](PayAnswer answer) mutable {
      const bool is_as_sent = answer.status == PayStatus::decided;
      KEELHOLD_ASSERT(answer.status != PayStatus::malformed);
      answers->push_back({part, is_final(answer.status), std::move(is_as_sent ? sent : answer.recorded),
                          std::move(answer.result), answer.is_replay});
    };
    payer_->pay({.key = parts_.key_of(part), .operations = std::move(*operations)}, never, std::move(tell));
    return {};
  }

  Outcome<> send_parts() {
    const auto start = [&](std::size_t part) { return send(part); };
    const auto take = [&](const Answer& answer) {
      for (std::size_t place = 0; place < answer.result.count && !trouble_; ++place) {
        if (is_payers_trouble(answer.result.verdict_of(place))) trouble_ = answer.result.verdict_of(place);
      }
      return take_in(answer);
    };
    if (parts_.count() == 0) return {};
    auto sent = for_parts(0, 1, start, take);
    if (!sent && sent.error().kind == Failure::Kind::refused) return sent;
    if (sent) sent = for_parts(1, parts_.count(), start, take);
    if (!sent && has_sent_) sent.error().kind = Failure::Kind::unknown;
    if (decided_entries_ < file_.entries().size()) report_.stopped_by = trouble_;
    return sent;
  }

  Session& session_;
  const File& file_;
  const PayOptions& options_;
  Parts parts_;
  Report report_;
  std::vector<bool> is_decided_;   // by part
  std::vector<bool> has_returns_;  // still to send
  std::vector<Amount> sums_;       // that each is to pay, once that is planned
  std::size_t decided_entries_ = 0;
  __int128 room_ = 0;
  std::optional<Verdict> trouble_;
  Means means_;
  u64 admissions_ = 0;
  Time ledger_time_;
  BookPayer* payer_ = nullptr;
  std::map<std::size_t, ReturnPayment> returns_;
  bool has_sent_ = false;
  // The payer's callbacks may outlive the run.
  std::shared_ptr<std::vector<Answer>> answers_ = std::make_shared<std::vector<Answer>>();
};

}  // namespace

Outcome<Report> pay(Session& session, Files& key_files, const File& file, const PayOptions& options) {
  return Run(session, file, options).run(key_files);
}

}  // namespace keelhold::nacha
