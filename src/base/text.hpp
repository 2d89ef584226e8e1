#pragma once

// Text as editors save it and as mail carries it. It is always UTF-8.

#include <optional>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace keelhold {

// Without a byte order mark. The error completes a sentence that begins with the file's name.
Expected<std::string_view> as_text(ByteView bytes);

// Without the spaces, tabs and line breaks at either end.
std::string_view trimmed(std::string_view text);

// The hexadecimal digits after `prefix`, with which the text must begin. Mail may wrap and indent both, so
// spaces and line breaks count nowhere.
std::optional<std::string> digits_after(std::string_view prefix, std::string_view text);

}  // namespace keelhold
