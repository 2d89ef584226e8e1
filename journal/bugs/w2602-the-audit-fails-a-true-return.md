# W2602: One member's return makes `audit` fail on a true journal

**Found by** a model testing the operator's tools.

**How it showed.** A member made three returns whose rows lapsed within seconds. The operators lowered its `--max-returns`, and it returned the third original again. The ledger declined that, rightly. From then on every audit failed at that entry.

**Cause.** A lapsed row counts as absent, so the return needs room for a new one. The audit asked only whether a row existed. So did the checker: three statements of a rule are no help where no test reaches the case.
The random ledgers never told a lie about an original's time, so their rows took 30 days to lapse, and seldom three at once.

**Fix.** Both count a lapsed row as absent. The random ledgers now also lower every quota below its use, set the time back and forth, and sign false claims, at each version and across the raises.

**Test.** `MemberRules.AreTheSameWhenQuotasTimesAndClaimsAreUnruly`. The mutant is `audit-counts-a-lapsed-return`.
