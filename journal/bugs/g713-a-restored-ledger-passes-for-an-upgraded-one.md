# G713: A restored ledger passes for an upgraded one

**How it showed.** After a restore from stores that had no checkpoint, every HTTP call that named no book got a 421, which spoke of an upgrade. The ledger had never had one.

**Found by** a model testing the fixes to gateways.

**Cause.** No entry says when the old format ended. Without a checkpoint, `recover` took the time of the first new entry, even if no old one came before it. Gateways take any such time for an upgrade.

**Fix.** A journal without an old entry gets no such time.

**Tests.** `Reenactments.DoNotTakeANewLedgerForAnUpgradedOne`.

**Cost.** None.
