#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace keelhold {

// One line that a person can act on.
struct Error {
  std::string message;
  // A read failed, which says nothing about what is stored. See is_unreadable() in base/files.hpp.
  bool unreadable = false;
  // It is unreadable only to this release. See from_other_release() there.
  bool other_release = false;
};

template <class T = void>
using Expected = tl::expected<T, Error>;

template <class... Args>
tl::unexpected<Error> failure(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected<Error>(Error{fmt::format(format, std::forward<Args>(args)...)});
}

[[noreturn]] void invariant_broken(const char* condition, const char* file, int line);

}  // namespace keelhold

// Always on. For local invariants only: nothing that a peer, a gateway or a disk sends may trip one.
#define KEELHOLD_ASSERT(condition) \
  ((condition) ? void() : ::keelhold::invariant_broken(#condition, __FILE__, __LINE__))

// Returns the error of an Expected from the calling function, if it holds one.
#define KEELHOLD_TRY(expression)                                          \
  do {                                                                    \
    if (auto&& keelhold_tried = (expression); !keelhold_tried) {          \
      return ::tl::unexpected<::keelhold::Error>(keelhold_tried.error()); \
    }                                                                     \
  } while (false)
