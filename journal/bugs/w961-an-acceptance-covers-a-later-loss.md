# W961: `store accept` covers a loss that comes later

**How it showed.** All stores were accepted when the journal had five segments. The sixth was then lost before any store had it. The safe mark passed it with no operator's word, so a seat that was away would have deleted the only copy.

**Found by** a model reading the fix for [R715](r715-a-lost-segment-pins-the-safe-mark.md). A unit test confirmed it.

**Cause.** The command knew only where the store's segments ended. The lost ones may be the newest, so a vault also gave up any gap that began just there, whenever it arose.

**Fix.** A vault gives up nothing beyond the mark's number. While it reports a loss, its agent notes the journal's length in the file `lost-below`, and the command takes that if it is higher. Each later vault's report corrects a length that is too high.

**Rejected.** Having the operator name the segment: a slip would cover later losses for good. Having the agent complete the mark afterwards: with no vault running, that could come after the next loss.

**Cost.** A loss of the newest segments is covered only on a host whose vault has reported it. Where 0.3.0 accepted such a loss and the safe mark has not passed it, the command must be repeated.

**Tests.** `SafeMark.DoesNotPassALossThatDirectlyFollowsTheAcceptance`, `StoreIdentities.AnAcceptanceReaches*`, and in the soak `test_an_acceptance_covers_a_loss_of_the_newest_segment`. Mutant `vault-gives-up-later-losses`.
