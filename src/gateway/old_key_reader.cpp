#include "gateway/old_key_reader.hpp"

namespace keelhold {
namespace {

tl::unexpected<Problem> too_slow() {
  return problem(
      problems::unavailable,
      "The old outbox is still being converted, or its disk does not answer. Retry with the same key.");
}

tl::unexpected<Problem> try_again(const Error& error) {
  return problem(problems::unavailable, fmt::format("Retry with the same key: {}.", error.message));
}

}  // namespace

void OldKeyReader::with_file(Time deadline, Done<Shared> done) {
  if (const auto* file = std::get_if<Shared>(&state_)) return done(*file);
  if (const auto* unsafe = std::get_if<Unsafe>(&state_)) return done(tl::unexpected(unsafe->problem));
  if (std::holds_alternative<Closed>(state_)) {
    state_ = Opening{};
    runtime_.run(Queue::execute, open_, [this](Expected<OldKeyFile> file) { on_opened(std::move(file)); });
  }
  auto& waiters = std::get<Opening>(state_).waiters;
  std::erase_if(waiters, [](const auto& waiter) { return !waiter->is_waiting(); });
  waiters.push_back(Waiter<OrProblem<Shared>>::make(deadlines_, deadline, too_slow(), std::move(done)));
}

void OldKeyReader::on_opened(Expected<OldKeyFile> file) {
  KEELHOLD_ASSERT(std::holds_alternative<Opening>(state_));
  const Opening opening = std::get<Opening>(std::exchange(state_, Closed{}));
  OrProblem<Shared> outcome;
  if (file) {
    outcome = state_.emplace<Shared>(std::make_shared<const OldKeyFile>(std::move(*file)));
  } else if (is_unreadable(file)) {
    outcome = try_again(file.error());
  } else {
    runtime_.warn("its book takes no payment, since {}", file.error().message);
    outcome = problem(
        problems::outbox_unsafe,
        fmt::format("A key from before the upgrade might pay twice here, since {}. Put a good copy there, "
                    "and restart this gateway. An earlier attempt may have paid, so keep the key.",
                    file.error().message));
    state_ = Unsafe{outcome.error()};
  }
  for (const auto& waiter : opening.waiters) waiter->tell(outcome);
}

void OldKeyReader::find(std::string key, Time deadline, Done<OldKeyMatch> done) {
  with_file(deadline, [this, deadline, key = std::move(key),
                       done = std::move(done)](const OrProblem<Shared>& file) {
    if (!file) return done(tl::unexpected(file.error()));
    if (!(*file)->may_hold(key)) return done(OldKeyMatch{});
    const auto waiter = Waiter<OrProblem<OldKeyMatch>>::make(deadlines_, deadline, too_slow(), done);
    runtime_.run(
        Queue::execute, [file = *file, key] { return file->find(key); },
        [this, file = *file, waiter](Expected<OldKeyMatch> match) {
          if (match) return waiter->tell(std::move(*match));
          if (const auto* open = std::get_if<Shared>(&state_); open != nullptr && *open == file)
            state_ = Closed{};
          waiter->tell(try_again(match.error()));
        });
  });
}

}  // namespace keelhold
