# Rules for changing officers, seats and hosts
Topic: Operators

**The problem.** Replacing an operator's key stops the service: 81 s in a scripted trial with 600 MB of history, which scales to two hours at 180 GB. A cluster can never gain seats. With three hosts a seat, a replica is back on each every 48 minutes, so whoever escapes the sandbox keeps that host.
Three designs existed, as arguments. [Recycling](a-fresh-host-for-every-rebuild.md) and [delegations](officers-who-can-be-dismissed.md) have been built since. This entry has what their models changed.

| Rival | Why not |
|---|---|
| Change the root keys while serving | The attacker keeps old keys. In time it has m of them, and signs its own line of succession for a verifier that has only the genesis file |
| Change the seats while serving | After growth from four to seven, two hostile seats convince a verifier that still has f = 1. A new cluster id makes every old signature worthless |

## Delegations (`spec/delegations.py`, 19,130 states)
The genesis keys become a root, which signs a numbered delegation to officers. An order carries its delegation, and executes only under the one in force.

| Found | Rule |
|---|---|
| A thief with the officers' keys raises the ledger to a version that no release has. Every replica stops, and the dismissal can never execute | Only the root raises the version. The design had not listed that |
| An abandoned delegation has the same number as the true one, so its officers pass a check of the number | Compare the whole delegation. If the abandoned one gets in first, the root signs a higher number |
| If a dismissed order is written as `invalid`, it spends a serial, and the thief can void every order of the new officers for ever | A refusal writes nothing |
| Requiring the next number lets a delegation that was never submitted block all later ones | Any higher number will do |
| A recovery loses the dismissal, and then takes a forged lock with an order of the dismissed | The founding restates the latest delegation that was signed, whatever the disks show. No unproved order of an earlier one is executed |

## Closing a ledger (`spec/closing.py`, 22,528 states, and 13,984 when seven seats become four)
A root order names the next plan and ends payments. The new cluster starts from that checkpoint, on the word of f+1 old seats.

| Found | Rule |
|---|---|
| A seat that joins after the old leases have ended would believe retired keys | The root signs twice: the closing, and then a founding that names the checkpoint's digest. So its keys are needed during the stop |
| When seven become four, the new f+1 is two, and two old seats may be hostile | Count by the old f |
| Disks or a backup from before the closing show no closing, so `recover` founds a second ledger that pays | No disk can prevent that. An operator who has signed a closing keeps that, and refuses to sign a recovery of that cluster |
| With two of four operators, the two who sign the recovery may not be those who signed the closing | It needs a threshold of more than half. Otherwise `close-ledger` must have enough signatures to meet every set of m |

We first had operators refuse a second closing too. The search showed that to be needless, since only the first in the log counts.
Open: a closing that is signed, and whose cluster is lost before it executes. The operators' rule then forbids the recovery, so one into the named plan must be allowed.

## Recycling hosts (`spec/recycling.py`, up to 13,224 states)
A used host is destroyed, and comes back empty with a new key. It was a witness too, and held the warden's state.

- One at a time, once all others have the record, loses nothing at any of four sizes. It needs two rules that witnesses have already: only a host with a record counts, and a new key ends the old connection.
  The warden's agents need the same two. Its majority must not count a new host's "no state" as an answer.
- We expected to need a fence, so that a leaving host's confirmations stop counting. With the first of those rules it changes nothing, and it was dropped.
- The writer must forget what the old host confirmed, or it clears the next host on the word of a disk that is gone.
- **Recycling uses up the slack.** While one host of four is empty, a resume after a power cut needs all three others, unless the last host is among them, which counts twice in a warden's majority. So refill a new host at once.
- A majority in which the last host breaks ties does not bear one agent's old disk, with or without recycling. Three of four does.
