#pragma once

namespace keelhold {

// From now on no thread of this process can start another program, map a file or make any memory executable,
// so an attacker has only the code that is already loaded. It cannot be undone. On failure, errno says why.
[[nodiscard]] bool seal_code();

}  // namespace keelhold
