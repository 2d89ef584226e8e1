#pragma once

#include "base/time.hpp"

namespace keelhold {

// Nothing is called lost for so long while a seat that may have it has not answered. A replica whose read
// takes half of this is ended as hung. Without a limit, a faulty seat could hide a loss by never answering.
inline constexpr Duration slowest_answer = 2min;

}  // namespace keelhold
