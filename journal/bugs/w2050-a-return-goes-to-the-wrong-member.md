# W2050: A NACHA return goes to the wrong member after a routing number has changed

**How it showed.** Both cases need two payments that are equal in trace number, amount and account.
1. A routing number passed from one member to another, and each paid an equal entry under it. The return with the first one's company identification was paid to the second.
2. A member paid a file whose trace numbers began with another bank's number. Once any member had changed its listing, a return to that bank was paid to this member.

**Found by** a model that [tried the last fixes](../trying-the-last-fixes.md) on real processes. No release had either case.

**Cause.** The ledger keeps no former routing numbers, and only the position of the last change to any listing. So the search took today's owner of a number for its owner at the time.
The second case came from an attempt to [find renumbered payers](../trying-files-officers-and-moves.md#what-was-weighed) by their trace numbers, which was a guess too.

**Fix.** If a payment whose payer may have had that number fits the return no worse than any other, the file pays nothing, and the error names the line and the payment's position. So does any such payment whose envelope does not open.
A first version still asked that the trace number begin with the routing number, and minded an unopened envelope only if there was no other candidate. A reviewer got the wrong member paid through each, and both conditions are gone.

| Rejected | Why |
|---|---|
| Compare the marks of both kinds of candidate, and pay the better | It mends the first case only. In the second there is one candidate, and it is the wrong one |
| Keep every listing's history in the ledger | It is the whole fix, but a new record after version 3 has been fixed, for something that happens once in a merger |

**Cost.** For 30 days after a member changes its number, returns of its earlier payments must be made by their positions. After any change to a listing, so must a return that equals another member's earlier payment.

**What is left.** A return is still matched by today's numbers if the search finds no rival. The rival may have gone through ACH, or lie before both the return's effective date and the payment that was found. Only the listings' history would tell.

**Test.** `test_no_return_guesses_whose_routing_number_it_names`.

**Open.** The case whose rival went through ACH. `test_a_return_does_not_go_to_the_new_holder_of_its_routing_number`, in `test_open_bugs_of_files.py` (*soak*), is expected to fail.
