# G131: A certificate lapses in silence, and its successor is never read

**How it showed.** The gateway started with an expired certificate and said nothing. It never read a renewed one, and SIGHUP ended it. The alert that the guide advises for `unknown` payments missed the first, since the counter appeared with the value 1.

**Cause.** The files were read once. Counters were made when first used.

**Fix.** The gateway looks at both files every second, and loads them when they change or on SIGHUP. If they do not fit together, it keeps the old pair. It warns daily from 14 days before the expiry, and has a gauge for it. It still starts with an expired certificate, since it has payments to finish. The counters start at 0.

**Tests.** `test_a_renewed_certificate_is_loaded_and_an_expired_one_is_reported`.

**Cost.** A gateway outlives the terminal that started it.
