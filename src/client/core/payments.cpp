#include "client/core/payments.hpp"

namespace keelhold {
namespace {

// About 30 MB.
constexpr std::size_t max_recent_offers = 65'536;
// As for returns.
constexpr std::size_t max_searches = 32;

std::optional<Position> offer_answered_by(const Entry& entry) {
  if (entry.verdict != Verdict::ok || !entry.needs_version_3()) return std::nullopt;
  if (const auto* capture = std::get_if<tail::Capture>(&entry.tail)) return capture->hold;
  if (const auto* voided = std::get_if<tail::Void>(&entry.tail)) return voided->hold;
  return std::nullopt;
}

}  // namespace

struct Payments::Reading {
  Time deadline;
  OnNotes done;
  EntryNotes notes;
  std::map<Position, Position> waiting;  // each offer's answer
  std::size_t searches = 0;
};

void Payments::seal(const PaymentOrder& order, const KeyDigest& call, Time deadline,
                    OnRead<MakePayment> done) {
  auto seal_for = [this, order, call, done = std::move(done)](const ReadReply<MemberDirectory::Ends>& ends) {
    done(ends.and_then([&](const MemberDirectory::Ends& found) { return seal(order, call, found); }));
  };
  directory_.find(order.payment.routing, deadline, std::move(seal_for));
}

ReadReply<MakePayment> Payments::seal(const PaymentOrder& order, const KeyDigest& call,
                                      const MemberDirectory::Ends& ends) {
  const ListingReading& own = ends.own;
  const PublicKey& own_key = keys_.has(own.listing.envelope_key) ? own.listing.envelope_key : own.former_key;
  if (!keys_.has(own_key)) return tl::unexpected(ReadError::no_envelope_key);
  MakePayment payment = order.payment;
  if (ends.payee != nullptr)
    payment.envelope =
        keys_.seal({own.member, own_key, ends.payee->listing.envelope_key, call}, payment, order.parties);
  return payment;
}

void Payments::seal_or_recall(const PaymentOrder& order, BookPayer& payer, const KeyDigest& call,
                              Time deadline, OnRead<MakePayment> done) {
  auto recall = [&payer, payment = order.payment, call, deadline,
                 done = std::move(done)](ReadReply<MakePayment> sealed) {
    if (sealed || sealed.error() != ReadError::no_envelope_key) return done(std::move(sealed));
    KeyPrefix prefix{};
    std::copy_n(call.begin(), prefix.size(), prefix.begin());
    payer.find(prefix, deadline, [=](const ReadReply<RecordedCall>& found) {
      done(found && found->key == call ? payment : sealed);
    });
  };
  seal(order, call, deadline, std::move(recall));
}

bool Payments::is_same(const PaymentOrder& order, const CallOperation& recorded) {
  const auto* first = std::get_if<MakePayment>(&recorded);
  if (first == nullptr) return false;
  MakePayment in_the_clear = *first;
  in_the_clear.envelope.clear();
  return in_the_clear == order.payment && open(*first).value_or(order.parties) == order.parties;
}

void Payments::reconcile(const PaymentOrder& order, CallOperation& sent, PayAnswer& answer) {
  if (answer.status != PayStatus::other_contents || answer.recorded.size() != 1 ||
      !is_same(order, answer.recorded.front()))
    return;
  sent = answer.recorded.front();
  answer.status = PayStatus::decided;
}

void Payments::read_notes(std::span<const PageEntry> events, Time deadline, OnNotes done) {
  std::vector<StatementLine> lines;
  for (const PageEntry& event : events) {
    const EntryHead& head = event.view.head;
    if (head.format == entry_format_byte) continue;
    if (auto entry = decode_view(event.view)) lines.push_back({event.position, std::move(*entry)});
  }
  check_returns(gateway_, events, deadline, begin_notes(lines, deadline, std::move(done)));
}

void Payments::read_notes(std::span<const StatementLine> lines, Time deadline, OnNotes done) {
  check_returns(gateway_, lines, deadline, begin_notes(lines, deadline, std::move(done)));
}

// What it returns takes the doubts about the page's returns, and does the rest.
OnDoubts Payments::begin_notes(std::span<const StatementLine> lines, Time deadline, OnNotes done) {
  const auto reading = std::make_shared<Reading>(Reading{deadline, std::move(done)});
  for (const auto& [position, entry] : lines) {
    if (entry.route() != nullptr) reading->notes.payments[position] = payment_in(position, entry);
    const auto offer = offer_answered_by(entry);
    if (!offer) continue;
    if (const auto recent = recent_offers_.find(*offer); recent != recent_offers_.end()) {
      reading->notes.payments[position] = recent->second;
    } else {
      reading->waiting[*offer] = position;
    }
  }
  return [this, reading](const ReturnDoubts& doubts) {
    reading->notes.doubts = doubts;
    find_offers(reading);
  };
}

std::optional<EntryNotes::Payment> Payments::payment_in(Position position, const Entry& entry) {
  auto sent = payment_of(entry);
  if (!sent) return std::nullopt;
  EntryNotes::Payment payment{std::move(*sent)};
  payment.parties = keys_.open(entry.first_member.value_or(0), payment.sent);
  payment.may_open_later = !payment.parties && keys_.may_open_later(payment.sent.envelope);
  if (entry.type() == EntryType::hold && entry.verdict == Verdict::ok && payment.parties) {
    recent_offers_.emplace(position, payment);
    if (recent_offers_.size() > max_recent_offers) {
      // The furthest from this one, so that a reader of old pages keeps some too.
      const bool is_late =
          position - recent_offers_.begin()->first > recent_offers_.rbegin()->first - position;
      recent_offers_.erase(is_late ? recent_offers_.begin() : std::prev(recent_offers_.end()));
    }
  }
  return payment;
}

void Payments::find_offers(const std::shared_ptr<Reading>& reading) {
  if (reading->waiting.empty() && reading->searches == 0) return reading->done(reading->notes);
  for (; !reading->waiting.empty() && reading->searches < max_searches; ++reading->searches) {
    const auto next = reading->waiting.extract(reading->waiting.begin());
    auto take = [this, reading, answer = next.mapped()](const ReadReply<PageEntry>& proved) {
      const auto offer = proved ? decode_view(proved->view) : failure("it was not read");
      reading->notes.payments[answer] = offer ? payment_in(proved->position, *offer) : std::nullopt;
      --reading->searches;
      find_offers(reading);
    };
    gateway_.entry_at(next.key(), reading->deadline, std::move(take));
  }
}

}  // namespace keelhold
