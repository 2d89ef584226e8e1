#pragma once

#include <set>

#include "client/local_gateways.hpp"
#include "gateway/upgraded_book.hpp"

namespace keelhold {

// One book that this process pays in.
struct Book {
  BookId id = 0;
  BookPayer& payer;
  std::unique_ptr<UpgradedBook> upgraded;  // null unless it has an old outbox

  void pay(PayRequest request, Time deadline, OnCallAnswer done) const;
};

// The books of the gateway's member. Each is opened at its first use, and stays open. Every `done` runs once,
// perhaps at once.
class Books {
 public:
  struct Settings {
    std::vector<BookId> warm;  // opened at the start
    // Lets a book pay without its old outbox, and its cache shrink to 31 days. Off, because a key from before
    // the upgrade would then pay twice; turn it on once no caller retries one. See
    // journal/gateway-without-an-outbox.md.
    bool forgets_old_keys = false;
  };

  // Everything passed by reference outlives it.
  Books(Settings settings, Runtime& runtime, Gateway& gateway, const LocalGateways& local, Files& key_files)
      : settings_(std::move(settings)),
        runtime_(runtime),
        gateway_(gateway),
        local_(local),
        key_files_(key_files) {}

  // Asks until the cluster answers. An error means that the settings or the directory are wrong.
  void start(const std::function<void(const Expected<>&)>& done);

  const std::vector<BookId>& warm() const { return settings_.warm; }
  // The book of a request that names none. Nothing until the cluster has answered.
  std::optional<BookId> default_book() const { return default_; }
  // A note of format 1 may name another default, and be lost or on another machine.
  bool is_default_in_doubt() const { return is_default_in_doubt_; }
  const std::map<BookId, Book>& opened() const { return books_; }

  // The newest count of this gateway's admissions that it has seen. Nothing until the cluster has answered.
  std::optional<u64> admissions() const;

  // Whether the member may use the book. This reads none of its keys.
  void check(BookId id, Time deadline, const std::function<void(const OrProblem<>&)>& done);
  void open(BookId id, Time deadline, std::function<void(const OrProblem<const Book*>&)> done);

 private:
  Expected<> begin(const Readings& readings);
  void read_book(BookId id, Time deadline, std::function<void(const OrProblem<BookReading>&)> done);
  void add(BookId id, const BookReading& reading);

  Settings settings_;
  Runtime& runtime_;
  Gateway& gateway_;
  const LocalGateways& local_;
  Files& key_files_;
  std::optional<BookId> default_;
  bool is_default_in_doubt_ = false;
  u64 admissions_ = 0;  // this gateway's, by the last read that was made here
  std::set<BookId> usable_;
  std::map<BookId, Book> books_;
};

}  // namespace keelhold
