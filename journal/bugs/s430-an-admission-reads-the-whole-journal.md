# S430: An admission reads the whole journal

**How it showed.** At 30,000 requests a second, a gateway that had been revoked stayed out for 201 s. `admit-gateway` failed twice, and the third run succeeded after the load had ended.
The journal had only 5.3 million entries by then. Two more runs showed 207 and 219 s. The machine was busy, so those are no measurements.

**Found by** the careless member, in [a fault run at peak](../faults-against-clearing.md) in which the operators also gave other orders every few seconds.

**Cause.** The command refuses a key that was ever another member's. To tell, `OperatorDesk::orders_before` reads the journal back to the operators' first order, which in a real cluster is its start.
So the time grows with the journal: by this pace, hours for 180 GB. The order has its serial before the reading begins, so any other numbered order in that time probably spoils it. The two failed runs' messages were not kept.

**Fix.** The ledger keeps each key that it replaces, in 36 bytes, and the clerk asks with one ordered read (`FindKey`) who else has or had a key. Only m operators can make that table grow.

| Option | Verdict |
|---|---|
| Keep the orders read so far in a file, as `audit --state` does | Each run still reads all that was written since the last, and each new machine reads everything |
| Chain the admissions' entries to each other | One read of history for each admission that there ever was |
| The ledger refuses such a key by itself | It would change the meaning of motions that are already signed |
| **The ledger answers, and the command refuses** | Built |

**Cost.** An upgrade starts from the old ledger's state, which has only present keys. The first keys are in `gateway-public-keys`. So a key that was both admitted and replaced under format 1 is no longer known.

**Test.** `test_an_admission_reads_no_more_as_the_journal_grows`, `LedgerCases.TheClerkFindsAKey...`, and `Snapshots.KeepWhoHadEachKey`.
