# C21: One hostile warden makes the others dial until they run out of files

**How it showed.** It answered one clock query a thousand times a second, each time naming eight new hosts. Every honest warden ended with "Too many open files" within 85 s. Addresses that answered and kept talking were never let go.
The fix of [R39](r39-hosts-at-new-addresses-hide-the-cluster.md) caused this.

**Found by** a tester of that fix, on real processes.

**Cause.** A provisional reading may repeat a nonce, and each replaced the seat's list of hosts. A connection was closed only when it fell silent.

**Fix.** A seat's list changes at most once in 5 s. A connection on which the warden has sent nothing for 12 s is closed.

**Tests.** `ClockChecks.AFaultyWardenCanNameNewHostsOnlyEveryFewSeconds`, `WardenShells.HangUpOnADoorThatIsAskedNothing*`. Mutants `added-hosts-change-at-will` and `warden-keeps-idle-lines`.

**Cost.** News of an added host can be 5 s late.
