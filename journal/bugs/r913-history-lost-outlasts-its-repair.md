# R913: `history_lost` outlasts its repair

**How it showed.** `Stores.AChunkThatIsLostEverywhere*` failed once other changes had moved a vault's rebuild next to the repair: alarms went on for 10 s after it.

**Found by** a model fixing [W460](w460-a-fork-can-go-unseen.md).

**Cause.** A warden keeps its old vault's report for 5 s, so that the new one can find a loss again. Only then began the 5 s for which a repair is shown.

**Fix.** It takes the new vault's report at once if that has repaired something, and its store is complete.

**Cost.** None.
