# R1046: No alarm says that transfers are refused

**Open** in part.

**How it showed.** While all doors refused transfers at the limit on unsafe history, `status` said that one more seat could be lost "before payments stop". The only alarm was `store_full`.

**Found by** a model testing the core.

**Cause.** A replica tells only the doors and its log that it is full. Its warden does not hear of it.

**Fixed.** While more than f seats raise `store_full`, `store_failing` or `vault_down`, `status` says instead that payments are refused, or will be.

**Not fixed.** No alarm tells those two apart, and `spare_seats` and the console count only votes. A warden cannot work it out from the count of unsafe segments: it knows neither their size nor how far the host has lowered the limit.
It needs a field in `ReplicaReport`, and so a new version of the messages.

**Test.** `tests/cluster/test_full_replicas.py`, where `test_an_alarm_says_that_transfers_are_refused` is expected to fail.
