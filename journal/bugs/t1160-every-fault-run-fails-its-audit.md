# T1160: Every fault run fails at its audit

**How it showed.** `faults.py` reported `audit`, with no reason, and then judged no answer at all. On a busy machine it also failed before its first fault, with "the gateways were not connected by --start-at".

**Found by** the developer who ran the soak's fault cases for the first time since 0.3.0.

**Cause.** Since 0.3.1 an INCOMPLETE audit exits with 3. The driver admits four members whose keys the office lacks, so its audits had always been incomplete: those members' balances were never compared with the journal by `audit`.
And `bench` had 3 to 4 s in which to connect 200 gateways. With three clusters on six cores that took up to 7.5 s, while doors were being rebuilt.

**Fix.** The driver gives `audit` those members' keys, and still accepts only status 0. `bench` has 20 s to connect, as it had at peak. The load, the faults and every limit count from the end of that time, as before.

| Rejected | Why |
|---|---|
| Accept status 3, as the other tests do | It would hide an audit that compares fewer balances than it could |

**Test.** Every case of `test_faults.py` that runs `faults.py`.

**Cost.** 16 s for each run.
