# G23: A replica can fill the connections of its seat's doors

**How it showed.** A real door passed on every history reply that its own seat's replica sent it, to any caller, asked for or not. Each may be 1 MiB, and a door closes a connection on which 2 MiB wait. So a hostile replica could
delay or cut off the answers to transfers at an honest door, which are not meant to depend on it.

**Found by** the developer, while fixing [G22](g22-the-last-honest-door-has-no-history.md). The passing on was shown in a unit test. The closing was not tried on real sockets.

**Cause.** The door kept no record of what it had asked.

**Fix.** Each query that a door passes on allows that seat as many bytes to that caller as an honest reply can take. What goes beyond is dropped.

**What remains.** A replica can save up what it is allowed, up to 8 MiB, and so still end a connection that has asked it for many long pages. A new connection starts with nothing.

**Tests.** `OpenDoor.PassesOnNoMoreHistoryThanWasAskedFor`, and the mutant `door-passes-unasked-history`.

**Cost.** A door keeps one counter for each caller and seat that was asked.
