# S1540: False roll calls bring a hostile seat the lead for good

**How it showed.** In the simulator, the last of four seats has a hostile replica, which calls the roll once in each of three epochs, though it has not restarted.
Each call deposes an honest leader. The hostile seat is then first in the ranking, and still leads after every seat has been rebuilt. No answer is wrong.

**Found by** asking who can cause each reason for a change of view, after every new cluster of real processes had lost its first leader to a roll call.

**Cause.** Voters join a lone caller's wish for a new view, because they cannot tell whether it has restarted. They do so once for each process and epoch: three times in a row for each seat, and then once a minute.
Under ledger version 2 the next rebuilds move the lead on anyway. Under version 3 every change of view costs the leader its rank, and nothing gives that back.
So an attacker need not be lucky in the seat that it takes: it stops calling when one of its seats is first. It then adds to every payment what [a slow leader](../one-debt-for-each-leader.md) can, while it holds that seat.

**Not tried.** A caller needs a later view, but not another leader. So a roll call could skip ahead by a whole round of views, which the ranking does not count. That needs a model, since a wish for a view now leaves a replica only once it has entered the one before.

**Test.** `FalseRollCalls.DoNotBringTheLastSeatTheLeadForGood` is expected to fail.

**Status.** Open.
