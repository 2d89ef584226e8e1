#pragma once

// Bugs that are open, and that random faults would find again and again. Each constant keeps the fault that
// shows its bug out of every seed. Delete it with the bug's line in the README's known issues.

namespace keelhold::sim {

// S5 (journal/s5-hostile-lanes-outrun-a-successor.md): no flood lasts longer than a replica may lag.
inline constexpr bool is_open_s5 = true;
// S20 (journal/s20-doors-wait-for-an-ending-lease.md): no request is timed in an honest lease's last 10 s.
inline constexpr bool is_open_s20 = true;

}  // namespace keelhold::sim
