# W1100: A hole in history stops every recovery

**How it showed.** A segment was lost in every store, the operators accepted that, and the cluster served on. When it was then stopped, `recover` refused, although all four replicas had the same state.
A restore from the stores passed over every checkpoint behind the hole, and offered only to give up the whole journal from there on. If the lost segments were the newest, it did so unasked.

**Found by** a model that read the guide to stores beside the one to recovery. A test of real processes confirmed it.

**Cause.** `recover` works the balances out from the whole journal, so that it need believe no survivor. `store accept` came later, and made a cluster without a whole journal something that can last for years.

**Fix.** The refusal names `--accept-lost-history`. That takes the state which the logs lead to, or with stores alone the trusted seat's newest checkpoint, and keeps the stores, as `--keep-stores` does.
Segments that only replicas had are added to the stores. A trusted seat's journal must still begin with what f+1 seats agree on. If that end lies in the hole, nothing is called proved.
Without the flag, a checkpoint behind an accepted loss is no longer passed over, so the restore refuses.

**Rejected.**
- Going on unasked where a store has the mark of an acceptance. The balances would rest on one seat's word without the operators' knowing. And a hole that only raises `history_lost` needs no acceptance.
- Filling new stores. They would lack the intact chunks of a damaged segment, which only the old files have.

**Cost.** The balances are never checked against the journal. The founding motion cannot say so, since its bytes are fixed. The new cluster's stores must be accepted again.

**Tests.** `KeptStores.*PastAHoleInHistory` hold the ledger and the findings to those from the whole journal. Also `KeptStores.DoNotGiveUp*`, `.GetTheSegments*`, `.ATrustedSeatCannotRewrite*`, and in the soak `test_a_cluster_with_an_accepted_hole_is_recovered`.
Mutants `recover-hole-hides-a-rewrite` and `recover-passes-over-accepted-hole`.

**A bug in this fix.** A model testing it lost 150 of 690 transfers that three stores had in checkpoints, by trusting a seat that had been away. The check for later checkpoints still passed over those behind a hole. It now takes the flag too: `LaterCheckpoints.BehindAHoleAreNotPassedOverOnceTheHoleIsAccepted`.
