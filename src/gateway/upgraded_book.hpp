#pragma once

#include "client/core/gateway.hpp"
#include "gateway/answers.hpp"
#include "gateway/old_key_reader.hpp"

namespace keelhold {

// A book that has keys in an outbox of format 1. It stands in front of the book's payer, and gathers what the
// rules of old_keys.hpp need. Every key is sought among the old ones first, a UUIDv7 too.
class UpgradedBook {
 public:
  // The payer keeps its whole book. It must have read the book before the first call.
  UpgradedBook(Runtime& runtime, Gateway& gateway, BookPayer& payer, const Cluster& cluster, BookId book,
               OldKeyReader::Open open)
      : gateway_(gateway),
        payer_(payer),
        cluster_(cluster),
        book_(book),
        old_keys_(runtime, gateway.deadlines(), std::move(open)) {}

  void pay(PayRequest request, Time deadline, OnCallAnswer done);
  // Follows a name of format 1 through its releases, and to the new journal. A bare id must be a discard's.
  // If the outbox has no such name, `otherwise` runs in the place of `done`. So it does if the outbox
  // cannot be read. It is given what to tell if it finds nothing either.
  void look_up(const TransferName& name, Time deadline, OnVerdict done, OnVerdict otherwise);
  // Whether the outbox can be used.
  void check(Time deadline, std::function<void(const OrProblem<>&)> done);
  bool is_unsafe() const { return old_keys_.is_unsafe(); }

 private:
  struct Attempt {
    PayRequest request;
    Time deadline;
    OnCallAnswer done;
    u64 admissions = 0;  // this gateway's, when the request came
  };
  using Shared = std::shared_ptr<Attempt>;

  OldBook old_book() const;
  void find_in_new_journal(std::string_view key, Time deadline, OnRead<RecordedCall> done);

  void follow_rules(const Shared& attempt, const OldKey& key, OldEntries entries);
  void forward(const Shared& attempt);
  void send(const Attempt& attempt, PayRequest request, BookPayer::OnAnswer done);
  void cancel(const Shared& attempt);
  void look_up(const OldRecord& record, const OldKey& key, Time deadline, const OnVerdict& done);

  Gateway& gateway_;
  BookPayer& payer_;
  const Cluster& cluster_;
  BookId book_;
  OldKeyReader old_keys_;
};

}  // namespace keelhold
