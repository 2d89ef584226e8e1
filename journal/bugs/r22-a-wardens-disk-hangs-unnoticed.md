# R22: A warden whose disk hangs raises no alarm

**How it showed.** A warden waited for its own disk, signed no lease, and gave no reason. Instead it raised `door_down` for a door that served.

**Found by** a review of the code, and a tester who froze the file system under a real warden.

**Cause.** `state_unwitnessed` was raised only once a state had been written. Doors were looked at only while the warden could decide.

**Fix.** It is also raised when the write has taken 5 s, and then names the warden's own disk. Doors are looked at in every poll.

**Tests.** `HungDisks.*` in `unit_warden`.

**Cost.** None.
