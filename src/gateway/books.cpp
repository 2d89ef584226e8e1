#include "gateway/books.hpp"

#include "client/default_books.hpp"
#include "client/text_forms.hpp"

namespace keelhold {
namespace {

constexpr Duration restart_pause = 1s;

}  // namespace

void Book::pay(PayRequest request, Time deadline, OnCallAnswer done) const {
  if (upgraded) return upgraded->pay(std::move(request), deadline, std::move(done));
  payer.pay(std::move(request), deadline,
            [done = std::move(done)](PayAnswer answer) { done(std::move(answer)); });
}

void Books::start(const std::function<void(const Expected<>&)>& done) {
  std::vector<LedgerRead> reads{ReadMember{}, ReadBook{gateway_.id()}};
  for (const BookId id : settings_.warm) reads.emplace_back(ReadBook{id});
  gateway_.read(std::move(reads), never, [this, done](const ReadReply<Readings>& readings) {
    if (readings) return done(begin(*readings));
    gateway_.deadlines().add(runtime_.now() + restart_pause, [this, done] { start(done); });
  });
}

Expected<> Books::begin(const Readings& readings) {
  const auto& member = std::get<MemberReading>(readings.reads.at(0));
  const Time forgettable = std::get<BookReading>(readings.reads.at(1)).format1_ended + key_retention;
  if (settings_.forgets_old_keys && std::min(runtime_.now(), readings.attested->header.time) < forgettable) {
    return failure(
        "--forget-old-keys is refused until {}, 31 days after the upgrade: a retry would pay twice",
        format_time(forgettable));
  }
  const auto usual = find_default_book(local_.state_directory().parent_path(), gateway_.id(), member,
                                       std::get<BookReading>(readings.reads.at(1)));
  KEELHOLD_TRY(usual);
  auto reading = readings.reads.begin() + 2;
  for (const BookId id : settings_.warm) {
    const auto* book = std::get_if<BookReading>(&*reading++);
    if (book == nullptr) return failure("--books: member {} has no open book {}", member.member, id);
    add(id, *book);
  }
  admissions_ = readings.admissions;
  default_ = usual->id;
  is_default_in_doubt_ = usual->is_in_doubt;
  return {};
}

std::optional<u64> Books::admissions() const {
  u64 newest = admissions_;
  for (const auto& [id, book] : books_) newest = std::max(newest, book.payer.admissions());
  return default_ ? std::optional(newest) : std::nullopt;
}

void Books::check(BookId id, Time deadline, const std::function<void(const OrProblem<>&)>& done) {
  if (id == gateway_.id() || usable_.contains(id)) return done({});
  read_book(id, deadline, [done](const auto& reading) { done(reading.map([](const auto& /*book*/) {})); });
}

void Books::open(BookId id, Time deadline, std::function<void(const OrProblem<const Book*>&)> done) {
  const auto found = books_.find(id);
  if (found != books_.end() && found->second.payer.book() != nullptr) return done(&found->second);
  // A request that waits for the book might have come from a thief, during a revocation. So it may go on only
  // under the admission that was known when it came.
  if (!default_) return done(tl::unexpected(problem_of(ReadError::unavailable, gateway_.trouble())));
  const auto if_same_admission = [before = admissions_, done](const OrProblem<const Book*>& book) {
    if (!book || (*book)->payer.admissions() == before) return done(book);
    done(problem(problems::unavailable, "This gateway has been admitted anew. Retry with the same key."));
  };
  // The payer reads the book for itself, which takes about as long as one more read here.
  read_book(id, deadline, [=, this](const OrProblem<BookReading>& reading) {
    if (!reading) return done(tl::unexpected(reading.error()));
    add(id, *reading);
    open(id, deadline, if_same_admission);
  });
}

void Books::read_book(BookId id, Time deadline, std::function<void(const OrProblem<BookReading>&)> done) {
  gateway_.read({ReadBook{id}}, deadline,
                [this, id, done = std::move(done)](const ReadReply<Readings>& readings) {
                  if (!readings)
                    return done(tl::unexpected(problem_of(readings.error(), gateway_.trouble())));
                  admissions_ = std::max(admissions_, readings->admissions);
                  const auto* book = std::get_if<BookReading>(&readings->reads.front());
                  if (book == nullptr) return done(tl::unexpected(problem_of(ReadError::wrong_book, {})));
                  usable_.insert(id);
                  done(*book);
                });
}

void Books::add(BookId id, const BookReading& reading) {
  if (books_.contains(id)) return;
  usable_.insert(id);
  // An outbox that never paid may still hold keys back. One that cannot be examined counts as present.
  const std::filesystem::path file = local_.outbox_file(id);
  std::error_code error;
  const bool has_old_keys = !settings_.forgets_old_keys && (reading.format1.last_payment != 0 ||
                                                            std::filesystem::exists(file, error) || error);
  BookPayer& payer = gateway_.open_book(
      {.book = id, .keeps_whole_book = has_old_keys, .checks_old_keys = true}, &key_files_);
  Book& book = books_.emplace(id, Book{id, payer}).first->second;
  if (!has_old_keys) return;
  const auto open_outbox = [file, id, ledger = local_.cluster().ledger_id(), old = reading.format1] {
    return OldKeyFile::open(file, {ledger, id, old.last_payment, old.last_origin});
  };
  book.upgraded =
      std::make_unique<UpgradedBook>(runtime_, gateway_, payer, local_.cluster(), id, open_outbox);
  book.upgraded->check(never, [](const OrProblem<>& /*usable*/) {});
}

}  // namespace keelhold
