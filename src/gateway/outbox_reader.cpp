#include "gateway/outbox_reader.hpp"

namespace keelhold {

template <class T>
void OutboxReader::read(std::function<Expected<T>(const OldOutbox&)> query, Time deadline, Done<T> done) {
  if (unsafe_) return done(tl::unexpected(*unsafe_));
  while (!waiting_.empty() && waiting_.front().deadline < runtime_.now()) waiting_.pop_front();
  const auto waiter = Waiter<OrProblem<T>>::make(
      deadlines_, deadline,
      problem(problems::unavailable, "The disk of the old outbox does not answer. Retry with the same key."),
      std::move(done));
  const auto found = std::make_shared<Expected<T>>();
  const auto work = [found, query = std::move(query)](const Expected<OldOutbox>& outbox) {
    *found = outbox.and_then(query);
  };
  const auto report = [this, found, waiter] {
    waiter->tell(std::move(*found).map_error([&](const Error& error) { return problem_for(error); }));
  };
  waiting_.push_back({deadline, work, report});
  start_job();
}

void OutboxReader::find(std::string key, Time deadline, Done<std::optional<OldKey>> done) {
  read<std::optional<OldKey>>([key = std::move(key)](const OldOutbox& outbox) { return outbox.find(key); },
                              deadline, std::move(done));
}

void OutboxReader::trace(TransferId id, Time deadline, Done<std::optional<OldRecord>> done) {
  read<std::optional<OldRecord>>([id](const OldOutbox& outbox) { return outbox.trace(id); }, deadline,
                                 std::move(done));
}

void OutboxReader::start_job() {
  if (is_reading_ || waiting_.empty()) return;
  is_reading_ = true;
  const auto reads = std::make_shared<std::deque<Read>>(std::exchange(waiting_, {}));
  runtime_.submit(
      Queue::execute,
      [file = file_, reads] {
        if (!file->outbox || !*file->outbox) file->outbox.emplace(file->open());
        for (const Read& one : *reads) one.work(*file->outbox);
      },
      [this, reads] {
        for (const Read& one : *reads) one.report();
        is_reading_ = false;
        start_job();
      });
}

Problem OutboxReader::problem_for(const Error& error) {
  if (error.unreadable)
    return {problems::unavailable, fmt::format("Retry with the same key: {}.", error.message)};
  if (!unsafe_) {
    runtime_.warn("its book takes no payment, since {}", error.message);
    unsafe_ = {
        problems::outbox_unsafe,
        fmt::format("A key from before the upgrade might pay twice here, since {}. Put a good copy there, "
                    "and restart this gateway. An earlier attempt may have paid, so keep the key.",
                    error.message)};
  }
  return *unsafe_;
}

}  // namespace keelhold
