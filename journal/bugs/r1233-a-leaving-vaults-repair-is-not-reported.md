# R1233: A repair by a vault that is leaving raises no alarm

**How it showed.** `test_the_scrub_repairs_a_flipped_bit[index-1]` failed once. The store was repaired and the log said so, but no seat raised `segment_damaged`.

**Found by** the test suite.

**Cause.** The vault found the damage 69 ms before its successor replaced it, and had repaired it 25 ms later. It reports every 100 ms, and from the replacement on the warden reads only the successor, which finds nothing wrong.

**Fix.** Word of the damage now goes ahead of the repair. The vault reports it before it fetches a good copy, and its agent passes that on at once. The warden takes it from any vault on the seat's store: also from a successor, and from one that it has ordered to end.
The warden also compared a successor's count of repairs with its predecessor's, which could hide a repair. It now counts each from zero.

**What lost.** We first had the vault wait a second before a repair, so that several reports showed the damage. `Queries.DamageMetByAQueryIsBypassedAndRepairedAtOnce` failed, and rightly: no repair should wait for an alarm. [The patch](../alternatives/repairs-wait-for-their-report.patch) is kept.
A last report from an ended vault would need a new field in the agent's report. Counting the damaged copies in the store shows nothing, since they stay for ever, and bear no date.

**Limit.** An agent passes on at most 16 changes of one process at once, and later ones with its beat.

**Tests.** `VaultKeeping.DamageThatOnlyALeavingVaultReportsRaisesTheAlarm` and `VaultKeeping.ASuccessorsRepairIsShownAlthoughItsPredecessorHadMadeAsMany`. `test_the_scrub_repairs_a_flipped_bit` has lost its excuse. No test forces the vault's own prompt report.
