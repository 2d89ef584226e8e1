# R628: A hung checker or store stops a seat's history, and nothing names it

**How it showed.** With its checker paused, a vault stored nothing for 120 s and said `trouble: none`. A frozen file system looked the same.

**Found by** models testing the history and load, on real processes.

**Cause.** Trouble was noted only when an offer returned, and nothing watched the checker.

**Fix.** A checker sends its agent a heartbeat. After five silent seconds the agent kills the vault, whose successor gets a new checker. A vault whose offers have all been open for 10 s reports its store as unwritable,
which raises `store_failing`. Neither counts a pause of its own.

**Rejected.** One deadline that halts the vault. On a frozen store each successor would leave more stuck threads in the agent, and the seat would serve no reads in between.

**Cost.** Two bytes a second.

**Tests.** `test_a_paused_checker_is_replaced_with_its_vault` and `StoreHealth.WritesThatHangAreTroubleAndTheVaultsOwnPauseIsNot`.
