#include "client/core/gateway.hpp"

#include "client/core/entry_finder.hpp"
#include "client/core/feed_reader.hpp"
#include "client/core/statement_walk.hpp"
#include "protocol/probe_call.hpp"

namespace keelhold {
namespace {

template <class Value>
using ReadWaiter = std::shared_ptr<Waiter<ReadReply<Value>>>;

template <class Value>
IsWanted while_waiting(const ReadWaiter<Value>& waiter) {
  return [waiter] { return waiter->is_waiting(); };
}

}  // namespace

Gateway::Gateway(GatewayId id, const SigningKey& key, Trust& trust, Runtime& runtime, DoorLinks& links)
    : cluster_(trust.cluster()), runtime_(runtime), link_(id, key, trust, runtime, links) {}

Gateway::~Gateway() = default;

BookPayer& Gateway::open_book(PayerOptions options, Files* files) {
  KEELHOLD_ASSERT(payer(options.book) == nullptr);
  options.ledger = cluster_.ledger_id();
  options.cluster = cluster_.id();
  return *payers_.emplace_back(options.book, std::make_unique<BookPayer>(runtime_, link_, files, options))
              .second;
}

BookPayer* Gateway::payer(BookId book) {
  const auto found = std::ranges::find(payers_, book, &OpenBook::first);
  return found != payers_.end() ? found->second.get() : nullptr;
}

void Gateway::probe_payments(Time deadline, std::function<void(bool)> done) {
  if (router().are_payments_refused()) return done(false);
  // What takes the room may be the last probe, which doors still refuse.
  if (!link_.has_room()) return done(!(has_probe_failed_ && router().has_refused_payment()));
  const auto waiter = Waiter<bool>::make(deadlines_, deadline, false, [this, done = std::move(done)](bool is_taken) {
    has_probe_failed_ = !is_taken;
    done(is_taken);
  });
  link_.send(
      0, {.calls = {probe_call(id())}},
      [this, waiter](const GatewayResult& /*result*/, const BlockHeader& /*attested*/) {
        has_probe_failed_ = false;
        waiter->tell(true);
      },
      [waiter] { return !waiter->is_waiting(); });
}

// Every question begins with an ordered read, whose header is new enough to prove the rest under.
template <class Value, class Then>
void Gateway::read_then(std::vector<LedgerRead> reads, Time deadline, OnRead<Value> done, Then then) {
  const bool has_room = link_.has_room_to_read();
  const ReadWaiter<Value> waiter = Waiter<ReadReply<Value>>::make(
      deadlines_, has_room ? deadline : runtime_.now(),
      tl::unexpected(has_room ? ReadError::unavailable : ReadError::busy), std::move(done));
  if (!has_room) return;
  auto on_read = [waiter, then = std::move(then)](ReadReply<Readings> readings) {
    if (!readings) return waiter->tell(tl::unexpected(readings.error()));
    if (waiter->is_waiting()) then(*readings, waiter);
  };
  link_.read(std::move(reads), std::move(on_read), while_waiting<Value>(waiter));
}

void Gateway::read(std::vector<LedgerRead> reads, Time deadline, OnRead<Readings> done) {
  read_then(
      std::move(reads), deadline, std::move(done),
      [](Readings& readings, const ReadWaiter<Readings>& waiter) { waiter->tell(std::move(readings)); });
}

void Gateway::balance(AccountId account, Time deadline, OnRead<AccountReply> done) {
  statement(account, 0, deadline, std::move(done));
}

void Gateway::statement(AccountId account, std::size_t lines, Time deadline, OnRead<AccountReply> done,
                        Position from) {
  const auto walk = [=, this](const Readings& readings, const ReadWaiter<AccountReply>& waiter) {
    walk_statement(
        link_, {account, lines, from}, readings,
        [waiter](AccountReply reply) { waiter->tell(std::move(reply)); },
        while_waiting<AccountReply>(waiter));
  };
  read_then({ReadBalance{account}}, deadline, std::move(done), walk);
}

void Gateway::receipt(BookId book, TransferId id, Time deadline, OnRead<Receipt> done) {
  const auto find = [=, this](const Readings& readings, const ReadWaiter<Receipt>& waiter) {
    const auto* reading = std::get_if<BookReading>(&readings.reads.front());
    if (reading == nullptr) return waiter->tell(tl::unexpected(ReadError::wrong_book));
    if (id == 0 || id > reading->last_id) return waiter->tell(tl::unexpected(ReadError::not_found));
    auto tell = [=, this, attested = readings.attested](const ProvenEntry& proven) {
      waiter->tell(Receipt{cluster_.id(), proven, *attested});
    };
    find_by_id(link_, book, id, readings.attested, std::move(tell), while_waiting<Receipt>(waiter));
  };
  read_then({ReadBook{book}}, deadline, std::move(done), find);
}

void Gateway::look_up(BookId book, TransferId id, Time deadline, OnRead<PlacedEntry> done) {
  receipt(book, id, deadline, [this, done = std::move(done)](const ReadReply<Receipt>& found) {
    done(found.map(
        [this](const Receipt& one) { return PlacedEntry{position_of(one, cluster_), one.proven.entry}; }));
  });
}

void Gateway::look_up_old(BookId book, std::span<const TransferId> ids, Time deadline,
                          OnRead<std::map<TransferId, ProvenEntry>> done) {
  using Found = std::map<TransferId, ProvenEntry>;
  auto find = [this, book, wanted = std::set(ids.begin(), ids.end())](const Readings& readings,
                                                                      const ReadWaiter<Found>& waiter) {
    const auto* reading = std::get_if<BookReading>(&readings.reads.front());
    if (reading == nullptr) return waiter->tell(tl::unexpected(ReadError::wrong_book));
    if (wanted.empty()) return waiter->tell(Found{});
    if (*wanted.begin() == 0 || *wanted.rbegin() > reading->format1.last_id) {
      return waiter->tell(tl::unexpected(ReadError::not_found));
    }
    const auto found = std::make_shared<Found>();
    for (const TransferId id : wanted) {
      auto add = [=, count = wanted.size()](const ProvenEntry& proven) {
        found->emplace(id, proven);
        if (found->size() == count) waiter->tell(std::move(*found));
      };
      find_by_id(link_, book, id, readings.attested, std::move(add), while_waiting<Found>(waiter));
    }
  };
  read_then({ReadBook{book}}, deadline, std::move(done), std::move(find));
}

template <class Value, class Make>
void Gateway::find_at(Position position, Time deadline, OnRead<Value> done, Make make) {
  const auto find = [=, this](const Readings& readings, const ReadWaiter<Value>& waiter) {
    auto tell = [=](const EntryPage* page) {
      if (page == nullptr) return waiter->tell(tl::unexpected(ReadError::not_found));
      waiter->tell(make(*page));
    };
    const auto* member = std::get_if<MemberReading>(&readings.reads.front());
    const auto index = cluster_.positions().index_of(position);
    if (member == nullptr || !index || position >= readings.position) return tell(nullptr);
    find_by_position(link_, *index, member->sequence, std::move(tell), while_waiting<Value>(waiter));
  };
  read_then({ReadMember{}}, deadline, std::move(done), find);
}

void Gateway::entry_at(Position position, Time deadline, OnRead<PageEntry> done) {
  find_at(position, deadline, std::move(done),
          [position](const EntryPage& page) { return PageEntry{position, page.entries.front().view}; });
}

void Gateway::receipt_at(Position position, Time deadline, OnRead<Receipt> done) {
  find_at(position, deadline, std::move(done),
          [this](const EntryPage& page) { return sealed_receipt(cluster_.id(), page); });
}

void Gateway::events(const FeedCursor& after, u16 limit, Time wait_until, Time deadline,
                     OnRead<FeedEvents> done) {
  if (!feed_) feed_ = std::make_unique<FeedReader>(runtime_, link_);
  feed_->read(after, limit, wait_until, deadline, std::move(done));
}

// While the router has no room, calls and reads gather, and share a signature later. That is what ends an
// overload: most of the cost is for each command, whatever it holds. The books and the reads take turns at
// whatever room there is.
Time Gateway::poll_senders() {
  Time wake = feed_ ? feed_->poll() : never;
  const std::size_t senders = payers_.size() + 1;
  for (std::size_t step = 0, first = turn_; step < senders; ++step) {
    const std::size_t sender = (first + step) % senders;
    const u64 requests_before = router().counts().requests;
    if (sender < payers_.size()) {
      wake = std::min(wake, payers_[sender].second->poll());
    } else {
      link_.send_reads();
    }
    if (router().counts().requests != requests_before) turn_ = sender + 1;
  }
  link_.send_reads();
  return wake;
}

Time Gateway::poll() {
  deadlines_.expire_until(runtime_.now());
  const auto needs_poll = [](const OpenBook& book) { return book.second->needs_poll(); };
  for (;;) {
    const Time senders_wake = poll_senders();
    const std::pair room(link_.has_room(), router().may_pass());
    const Time link_wake = link_.poll();
    // The router may have made room, and callers may have asked for more when they were answered.
    const bool is_settled = room == std::pair(link_.has_room(), router().may_pass()) &&
                            std::ranges::none_of(payers_, needs_poll) && !(feed_ && feed_->needs_poll());
    if (is_settled) return std::min({senders_wake, link_wake, deadlines_.next()});
  }
}

}  // namespace keelhold
