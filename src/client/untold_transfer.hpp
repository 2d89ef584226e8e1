#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "protocol/call.hpp"

namespace keelhold {

// The key that a command drew for some contents, from before it is sent until its verdict has been
// printed. A run that is killed in between has told nobody that key, and its repeat must not pay again.
class UntoldTransfer {
 public:
  // Runs with equal contents take turns: it waits up to `timeout` for another to end.
  static Expected<UntoldTransfer> lock(const std::filesystem::path& directory, BookId book,
                                       const CallOperation& operation, Duration timeout);

  // Whether a run in that book drew the key, with any contents, and has yet to tell its verdict.
  static bool is_noted(const std::filesystem::path& directory, BookId book, std::string_view key);

  // An earlier run's, if there is one.
  Expected<std::optional<std::string>> key() const;
  // It is on disk when this returns.
  Expected<> note(std::string_view key) const;
  void forget() const;

  // The outbox of format 1 is never written, so it cannot forget a verdict. A mark says that one has been
  // told.
  bool is_old_verdict_told(TransferId id) const { return std::filesystem::exists(mark_for(id)); }
  void mark_old_verdict_told(TransferId id) const;

 private:
  UntoldTransfer(Descriptor lock, std::filesystem::path note)
      : lock_(std::move(lock)), note_(std::move(note)) {}

  std::filesystem::path mark_for(TransferId id) const;

  Descriptor lock_;
  std::filesystem::path note_;
};

}  // namespace keelhold
