# W1460: A settlement lifts a debt far over its cap

**How it showed.** A member with a cap of 1,000 received 750,000, the window was closed, and it paid 751,000. `settle-window` then left it owing 751,000, without a word. The guide said that settling frees caps.

**Cause.** The cap was checked against the sum over all unsettled windows. A settlement takes one window out of that sum, and pays the member its credit in cash. So the limit was checked on only one of the two ways to pass it.

| Option | Why, or why not |
|---|---|
| Refuse the settlement | The cash has moved by then, and one member could hold up everybody's |
| Count no closed window's credit | Safe, but too strict. Windows are settled in order, so a later window's credit does offset an earlier one's debt for as long as that exists |
| **Check each debt that the settlements can leave** | Chosen. Those are the sums over each last part of the unsettled windows, plus the holds. A payment must keep every sum that it raises under the cap |

We first forgot the empty last part. A member that has received 500 in the open window could hold 600 under a cap of 100. Once that window is closed and settled, the hold is all that is left.
So a hold is also checked against the member's holds alone. A capture only moves an amount from the holds into the open window, so it raises no sum.

The cost is one row for each unsettled window, at most 32, and only for a member with a cap. No state was added.

**Fix.** That rule is part of ledger version 3. Version 2 must execute as before, so there `settle-window` names the members, both when it is proposed and when it is done. It does so under version 3 too, where a lowered cap or a debt from before the raise can still be over.
New ledgers [open at the newest version](../founding-at-the-newest-version.md). In 0.4.0 they still opened at 2, and so had this bug.

**Tests.** `test_a_new_ledger_holds_a_cap_through_a_settlement_and_needs_no_raise`; `LedgerCases.TheCapHoldsAfterEachSettlement`, `HoldsAloneStayWithinTheCap`, `ALaterWindowsCreditPaysForAnEarlierOnesDebt` and `UnderVersion2ASettlementCanLiftADebtOverItsCap`, which the audit and the checker replay.
Random ledgers now raise their version midway. `test_a_settlement_names_whom_it_puts_over_a_cap_and_version_3_puts_nobody_there` has real processes. The mutants are `clearing-cap-*`.
