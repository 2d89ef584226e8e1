# W924: An audit's state outlasts its export

**How it showed.** `audit` synced its state, but neither its export nor a report that went to a file. A power cut could leave the state without them, and the next run would not repeat their entries. The test shows the missing syncs; no power was cut.

**Found by** a model reading the audit's code.

**Cause.** Closing a file was taken for delivering it.

**Fix.** The export and its directory are synced when it is closed. Standard output is synced before any command records that its report was delivered, which also covers a payment's note. A failed sync leaves the state as it was.

**Rejected.** Writing the export under another name and renaming it: it may be a pipe.

**Cost.** Up to three syncs. What a pipe's reader does with the report, and the name of a file that the shell made, are still the caller's to sync.

**Tests.** `test_the_state_stays_unless_the_export_and_the_report_are_synced`.
