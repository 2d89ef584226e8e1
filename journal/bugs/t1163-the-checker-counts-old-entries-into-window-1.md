# T1163: The checker counts entries of format 1 into the first window

**How it showed.** The fault run `old_history` failed at its first closing, with "its totals are wrong". The rest of its record got no verdict.

**Found by** [the faults against operations](../faults-against-operations.md), and again by the developer who ran the soak's fault cases.

**Cause.** The checker's model added every transfer to its member's totals and debt. [Format 3 starts with debts of 0](../../docs/auditor/entries.md#the-first-state), and an entry of format 1 has no window. The ledger was right.

**Fix.** The model opens window 1 at the first entry that has a window, with no totals and no debts. It now passes the record that had failed, of 313,719 entries.

**Test.** `test_entries_of_format_1_count_in_no_window`, which also plants totals that do count such an entry.

**Cost.** None.
