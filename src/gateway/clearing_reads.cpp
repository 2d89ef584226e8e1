#include "gateway/clearing_reads.hpp"

namespace keelhold {
namespace {

bool is_returnable(const Entry& entry, std::optional<MemberId> member) {
  const bool is_payment = entry.type() == EntryType::transfer || entry.type() == EntryType::capture;
  const std::optional<MemberId> payee = entry.first_is_payee ? entry.first_member : entry.second_member;
  return is_payment && entry.verdict == Verdict::ok && payee == member;
}

}  // namespace

void read_window(Gateway& gateway, WindowNumber window, Time deadline, OnRead<WindowReading> done) {
  auto add_totals = [&gateway, deadline, done = std::move(done)](const ReadReply<Readings>& readings) {
    if (!readings) return done(tl::unexpected(readings.error()));
    const auto* reading = std::get_if<WindowReading>(&readings->reads.front());
    if (reading == nullptr) return done(tl::unexpected(ReadError::not_found));
    if (reading->state == WindowState::open) return done(*reading);
    gateway.entry_at(reading->entry, deadline, [done, closed = *reading](const ReadReply<PageEntry>& proved) {
      if (!proved && proved.error() != ReadError::not_found) return done(tl::unexpected(proved.error()));
      // The ledger has said that the entry exists, so nothing here may deny the window.
      if (!proved) return done(tl::unexpected(ReadError::unavailable));
      const auto entry = decode_view(proved->view);
      const auto* tail = entry ? std::get_if<tail::Window>(&entry->tail) : nullptr;
      if (tail == nullptr) return done(tl::unexpected(ReadError::unavailable));
      done(WindowReading{closed.state, tail->totals, closed.entry});
    });
  };
  gateway.read({ReadWindow{window}}, deadline, std::move(add_totals));
}

void complete_return(Gateway& gateway, ReturnPayment payment, Time deadline, OnRead<ReturnPayment> done) {
  const Position original = payment.details.original;
  auto complete = [&gateway, payment = std::move(payment),
                   done = std::move(done)](const ReadReply<PageEntry>& proved) mutable {
    if (!proved) return done(tl::unexpected(proved.error()));
    const auto entry = decode_view(proved->view);
    if (!entry || !is_returnable(*entry, gateway.member())) return done(tl::unexpected(ReadError::not_found));
    payment.debit = entry->credit;
    payment.credit = entry->debit;
    payment.details.original_amount = entry->amount;
    payment.details.original_time = entry->time;
    done(std::move(payment));
  };
  gateway.entry_at(original, deadline, std::move(complete));
}

}  // namespace keelhold
