# Requests outside blocks are listed, not executed

Topic: Operators

`recover` never executes a transfer that is in no surviving block. It lists such transfers in `left-out.csv`, and their members pay again those that are
still owed. Of the operators' orders it executes only a revocation whose serial is due.

**The problem.** A survivor that lagged holds batches whose blocks are lost. The first design executed them, because they may have been confirmed, and an id has
only one verdict. But the verdicts were in the lost blocks. A review showed three ways to pay one order twice, each with a single honest survivor:
a transfer was declined for lack of funds and sent again under a new id after a funding; one was void and sent again; one was fenced and paid by a
restored backup. Both requests are signed, and the recovery paid both. A funding that was withdrawn and given again has the same fault, and mints money.

| Option | Why not |
|---|---|
| Execute by rising floor, skipping ended sessions | Tried. It was mended for a missing state, an old state and a new admission, and the three cases above still paid twice. The order of requests decides their verdicts, and the order is what was lost |
| Execute only when the recovery is Complete | Then none was confirmed, and gateways retry them anyway |
| Drop them | A confirmed transfer would vanish although a disk still shows it |
| **List them** | Chosen. A missing payment can be made again by a member that has its own records. A double payment cannot be taken back |

**The wrong guess** was that keeping more is always safer. "Complete" never rested on these requests: it is a claim about decided blocks.

**What is listed.** Every signed transfer from a batch beyond the last certain block, unless the journal has that very transfer. A request carries its own key,
so the key must be the gateway's, or be named by a signed admission whose serial is unspent. Otherwise anybody could fill the list. At first a spent admission counted too, so the thief of a replaced key could.

**Locks could still pay twice.** A seat locks a block that pays id 1. The next view decides another at that height, which makes the id void, and the gateway pays by id 2 in the block after.
Trusting that honest seat joined its stale lock to the later block, and paid both. A replacement is sent only after the rival is decided, so it is never in a lock of the stale one's view.
So with a trusted seat, the trail ends where the view rises after a block that no survivor executed, and the rest is listed. We thought that f+1 logs needed no such rule, and [were wrong](bugs/w9-recover-pays-a-void-transfer-and-its-replacement.md).

**The list is signed.** At first the founding motion did not cover it, so whoever ran `recover` could drop a row, or change a payee, and `--examine --motion` still passed.
The motion now names its digest, and through the salt so does the cluster's id. It is not in the genesis file itself, since no running process needs it.

**What remains.** A block that survivors had only locked is still executed, and called NOT proved. If a lost block was decided in its place, its verdicts may differ from those
that gateways were told. A hostile survivor can hide the rival, or forge a lock that holds both payments. Only refusing every lone lock would end that, and it would drop saved transfers from two honest logs.
