# Founding a ledger at the newest version
Topic: The ledger and its gateways

**The problem.** Release 0.4.0 fixed [the cap](bugs/w1460-a-settlement-lifts-a-debt-over-its-cap.md), [`set-time`](bugs/w1461-set-time-ends-every-hold.md) and [lost answers](bugs/g1360-a-lost-answer-makes-payments-wait-for-history.md) in version 3, and still opened every new ledger at 2.
Only the last step of the installing guide raised it. A model that listed the known faults saw that the default therefore had all three bugs: a member could owe 751,000 under a cap of 1,000. Most tests of real processes ran the old rules too.

| Option | Why, or why not |
|---|---|
| Change the constant that a ledger opens with | Every old journal would be replayed by other rules |
| `up` and `deploy` sign a raise, as the first entry | `deploy` has no running cluster, so there would be a gap with the old rules. The first payment would no longer have position 0, as the guides and the interface say |
| Hide the version in a field that 0.4.0 reads | Old gateways would work, but an old replica or audit would silently use version 2 |
| **A record in the genesis file** | Chosen. The cluster's id covers it, the operators see it in the founding, and a recovery inherits it. Version 2 takes no bytes, so old files keep their ids |

**A wrong guess.** We first put the record before the seats, where `faults` is. But the documented wire protocol has clients read the genesis file from its start, up to the doors' addresses, and our own example has those offsets built in. It is now the last field, and such a client goes on working.

**What it costs.** Programs of 0.4.0 refuse a new cluster with `genesis is not a genesis file`, and their receipt verifiers call it malformed. That is the only message that those programs have for it. A house whose members cannot upgrade sets `ledger_version = 2`, and raises the ledger before it opens. Tests use the same setting.

**Raising to a version that is reached** exits with 0, since the guides of 0.4.0 loop until it does. The order is still sent, and spends its serial as an `invalid` entry. Not sending it would leave a signed motion for the next serial lying about, and shift the serials that a script expects.
The command says `already` only if the genesis file or f+1 seats show that version. Otherwise it fails as before, and the loop asks again.

**The checker** reads only the export, which had no place for the version. Position 0 now has `opening_version` among its details. A flag would have needed a default that is wrong for either old or new ledgers.
