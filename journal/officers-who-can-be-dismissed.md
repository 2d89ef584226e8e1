# Officers who can be dismissed
Topic: Operators

**The problem.** The keys that sign each day's settlement were the root of all trust, and so was the clerk's, which is online and reads every payment. Replacing one took a recovery: 81 s without service in a scripted trial with 600 MB of history, and two hours at 180 GB by extrapolation.
And no audit passed in production, since the office has no member's key, and only those could read a balance.

[The model](rules-for-changing-keys-and-hosts.md) gave the rules. This entry has what building them decided.

## How an order shows its right
| Option | Verdict |
|---|---|
| Replicas check signatures against the officers in their state | Whether a batch is authentic would then depend on the height. An honest door could be blamed for a batch that was good when it packed it |
| The order carries its delegation with the root's signatures, as first designed | Stateless, but the root's signatures must then be kept wherever an order is proposed, and they are void after a recovery, which has a new cluster id |
| **The order carries the delegation unsigned, and the ledger compares it with the one in force** | Chosen. Gateways' requests work so already. A recovered ledger's officers go on without the root, and a proposal gets the delegation from an ordered read |

The price is that anybody can make an authentic request, of up to 16 signatures. Doors take one only from a key in force, and `recover` lists none under a delegation that it has not seen.
Officers sign the delegation together with the command. So a key that is both the root's and an officer's cannot have one signature count as the other.

## What the design had missed
- **A new kind of request breaks the release before.** Actions travel as bytes so that old replicas can order them, but the envelope does not. One faulty door could have had such a batch certified by the upgraded replicas, and stopped the rest.
  We first put the check where batches are authenticated. But a batch is logged before that, and a replica that is rolled back would have halted at its own log. So replicas drop the batch on arrival while the version is 2, and its door sends it again if they were only behind.
  Doors need the version too, or an early delegation would block an honest lane for good. They take it, and the delegation, from f+1 seats along with the registry of gateways.
- **Who carries a delegation.** The old clerk may be lost, or dismissed by the very request whose answer it then has to ask for again. The new one is unknown to the doors. So anybody may, on the strangers' quota, and a key in force uses its own.
- **A root key alone** could read the journal and close windows. An operator who leaves keeps a root key, so under a delegation it can do neither.
- **The clerk needs the rule too.** A thief's closing of a window, kept by a door, must not execute after the dismissal, nor from a forged lock in a recovery.
- **A recovery may lose the raise as well as the dismissal.** It then repeats the raise, which spends a serial.
- **Where the latest delegation is kept.** `submit` writes it beside the genesis file once it is seen in force, with the root's signatures, which `recover` checks. Writing it before sending was rejected: a delegation that the ledger refuses would have locked the office's own clerk out.

## Audits
The clerk can work every balance out from the journal, so `ShowBalances` gives it nothing new. It reads 4,096 accounts in a request. The audit still reads as the members when it has a key for each, since that also tests their path.
Under version 2 nothing can change, as an older replica must give the same result.

**Not built.** An entry does not record under which delegation it was given, so an audit cannot see a dismissed order that more than f seats let through. It never saw signatures either.
