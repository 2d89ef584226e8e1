# W9: `recover` pays a void transfer and its replacement

**How it showed.** One seat locked a block that pays id 1. The next view decided a rival, which made that id void, and the gateway paid by id 2. Of the two survivors,
one had the stale lock, and the other had a hole in its log or hid the rival. `recover` paid both ids.

**Found by** a review at commit cfc5235.

**Cause.** The rule against going on from a locked block to a later view applied only with a trusted seat. Looking for its relatives showed three more ways round it:
one seat's word that it had executed the stale block lifted the rule; a later block that the trusted seat had executed was never checked; and a lock can be forged for any view.

**Fix.** Every block of the trail now passes `salvage/unconfirmed.cpp`. A block is undecided unless f+1 seats, or the trusted one, executed it. After such a block, each
later one needs a lock of no later view. And unless the locks are the trusted seat's, no request may repeat the accounts and amount of another, except among payments that one session had
in flight together. Otherwise `recover` refuses, or with a trusted seat stops there and lists the rest. With 2f+1 intact logs it goes on, since one of them would show a rival.

**What remains.** The first rule is complete for genuine locks. The second was not, and [has been replaced](w20-a-forged-lock-on-another-replacement.md).

**Tests.** `VoidAndReplaced.*`, `StaleLocks.*`, and the simulator's `replacement_drill.cpp`.

**Cost.** More recoveries from honest survivors need `--trust-seat`: those in which one survivor is alone across a view change, a handover or a repeated payment.
