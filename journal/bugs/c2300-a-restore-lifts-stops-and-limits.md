# C2300: A restore lifts stops, limits and the version, and pays before they can be repeated

**How it showed.** After a restore the ledger was back at version 2. A suspended member paid, and another passed its cap 900 times. A revoked key emptied an account between `up` and the repeated stop order. The report named none of this.

**Found by** a model testing recoveries as members see them.

**Cause.** Orders are lost like any other entries, and the new cluster served as soon as it ran.

**Fix.** [A recovered ledger stays closed](../a-recovered-ledger-stays-closed.md) until the root signs `admin open-ledger`, and `ledger_closed` says so. The report lists the version, officers, stops and limits in force.
`raise-version` keeps its signed order as `version.motion`, and a recovery restates the highest version that this or the lost cluster's founding shows.

**Cost.** Every recovery takes one more motion of the root's. Its images must be of this release. An earlier release cannot read its founding motion, though its gateways still read the genesis file.

**Tests.** `ClosedLedgers.*` at each version, and `test_a_recovered_ledger_is_closed.py`. Mutants `closed-ledger-*`.

A model that tried this fix found that the withdrawal of an opening said `withdrawn` although the opening had come first. It is now an order of its own, and `submit` then reads whether the ledger is closed: `test_the_withdrawal_of_an_opening_says_whether_it_came_first`.
