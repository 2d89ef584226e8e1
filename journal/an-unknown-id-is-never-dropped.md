# An unknown id is never dropped

Topic: The ledger and its gateways (superseded)

> Superseded by [Idempotency keys in the journal](keys-in-the-journal.md): the ledger now gives out the ids.

**Problem.** A gateway's floor may not pass an id whose fate its caller does not know, and ids beyond floor + 8,192 wait. One
timed-out transfer that nobody asks about again would stop the gateway for good. These options were weighed on paper.

| At the deadline | Why not |
|---|---|
| Raise the floor, which voids the id unless it has been executed | Cancels a payment that the caller wanted, or does not, by a race. A door could cancel any payment by sitting on it. |
| Keep the id until the caller asks again | A caller that forgets, or has crashed, wedges the window. |
| **Keep sending it, and tell the caller late** | Chosen. A deadline ends the caller's wait, and nothing else. |

The same path serves a restart: whatever the outbox holds is sent again, and `decided_earlier` leads to the first verdict.

`transfer()` does not return the id. It would be convenient, but a crash before the outbox's sync would then give an id that
the caller knows to another payment. The id is told once it is saved, and the deadline is not armed before that either.

**The load generator** cannot afford 6,000 outboxes, and must still never reuse an id after being killed. Asking the cluster
for the next id is not enough, since a killed run's requests may still be in a lane. So a run sets aside 10^10 ids for every
gateway with one synced write, and the first floor voids the gap as one journal entry.

**Found by the crash test:** a commit that was queued but never run kept the SQLite file locked after its outbox was gone, so
a gateway could not restart within one process. The outbox now closes the file itself.
