#pragma once

// A member's questions about its past. Every call blocks, and any thread may make one.

#include "index/index_keeper.hpp"

namespace keelhold {

// The ledger, as one ordered read saw it.
struct Moment {
  SequenceNumber sequence = 0;  // of the member's last event
  Time time;
};

// Some of a member's feed: one window, or what lies between two times.
struct Period {
  std::optional<WindowNumber> window;
  std::optional<Time> from;
  std::optional<Time> to;  // not included
};

struct PeriodEvents {
  EventRange range;
  Time from;
  Time to;
  bool is_final = false;  // otherwise it has not ended, and `to` is the moment's time
};

// One attempt at an answer: what the ledger says now, and an index that has all the events that led to it.
struct Inquiry {
  ReadingThread& reader;
  const Cluster& cluster;
  Patience patience;
  EventIndex index;
  MemberReading member;
  Moment now;
  std::optional<Time> feed_began;  // at an upgrade. Payments before it are in no feed
  Amount balance = 0;              // of the account that the question is about

  Time deadline() const { return patience.from(reader.runtime().now()); }

  // A period ends after its last event that is dated before `to`, so that one which follows has all the rest.
  OrProblem<PeriodEvents> events_of(const Period& period, const Moment& moment) const;
  // It fails for a time before the feed began.
  OrProblem<SequenceNumber> last_before(Time time, const Moment& moment) const;

  // Fetches each from the cluster, with its proof. If one differs, the index is damaged.
  OrProblem<std::vector<PageEntry>> prove(std::span<const IndexedEvent> events) const;

  // For events, or a statement's lines.
  template <class Entries>
  OrProblem<EntryNotes> notes_on(const Entries& entries) const {
    return reader.await<EntryNotes>(
        [&, until = deadline()](Gateway& /*gateway*/, Payments& payments, auto done) {
          payments.read_notes(entries, until, std::move(done));
        });
  }

  // A cursor holds some numbers, and is good only for the same `question`, at any gateway of the member.
  std::string cursor_of(std::span<const u64> numbers, ByteView question) const;
  OrProblem<std::vector<u64>> numbers_in(std::string_view cursor, std::size_t count, ByteView question) const;
};

class BackOffice {
 public:
  // `local` outlives it. It makes the directory.
  static Expected<std::unique_ptr<BackOffice>> open(const LocalGateways& local, GatewayId id,
                                                    const SigningKey& key,
                                                    const std::filesystem::path& directory);

  // Runs `answer`, and once more with a new index if it has found that damaged. An account must be the
  // member's.
  template <class Answer>
  auto ask(std::optional<AccountId> account, const Patience& patience, const Answer& answer) {
    std::invoke_result_t<const Answer&, const Inquiry&> answered = problem(problems::unavailable, {});
    for (int attempt = 0; attempt < 2; ++attempt) {
      const auto inquiry = begin(account, patience);
      answered = inquiry.and_then(answer);
      if (answered || !inquiry || !is_damaged_index(answered.error())) break;
      keeper_.discard(inquiry->index, answered.error());
    }
    return answered;
  }

  ReadingThread& reader() { return reader_; }
  IndexKeeper& keeper() { return keeper_; }

 private:
  BackOffice(const LocalGateways& local, GatewayId id, const SigningKey& key,
             const std::filesystem::path& directory)
      : cluster_(local.cluster()), reader_(local, id, key), keeper_(reader_, local, directory) {}

  OrProblem<Inquiry> begin(std::optional<AccountId> account, const Patience& patience);

  const Cluster& cluster_;
  ReadingThread reader_;
  IndexKeeper keeper_;
};

}  // namespace keelhold
