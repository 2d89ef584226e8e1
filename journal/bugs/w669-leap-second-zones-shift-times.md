# W669: Times are 27 s off in a zone that counts leap seconds

**How it showed.** With `TZ=right/America/Chicago`, `audit --from` cut 27 s late, and statements were dated 27 s early.

**Found by** a model testing the surroundings, on real processes.

**Cause.** glibc applies the local zone's leap seconds in `gmtime` and `timegm`.

**Fix.** `base/calendar.hpp` converts by `<chrono>`, for commands, motions, certificates and HTTP's `Date`. The logging library still stamps its lines by `gmtime`.

**Rejected.** Setting `TZ` at the start: a program that links the client library would not get it.

**Cost.** None.

**Tests.** `test_a_declined_transfer_of_nothing_has_one_verdict_and_one_time`.
