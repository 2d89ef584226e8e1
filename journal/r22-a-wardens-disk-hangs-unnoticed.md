# R22: A warden whose disk hangs raises no alarm

**How it showed.** A warden waited for its own disk, signed no lease, and gave no reason.

**Found by** a review of the code.

**Cause.** `state_unwitnessed` was raised only once a state had been written.

**Fix.** It is also raised when the write has taken 5 s, and then names the warden's own disk.

**Tests.** `HungDisks.*` in `unit_warden`.

**Cost.** None.
