# W2405: Closing a window bounces the rest of a payroll

**How it showed.** A member paid 60,000 salaries from the open window's credit, and the window closed. 58,860 were declined for good.

**Found by** a model testing the clearing house.

**Cause.** The means were checked once, and the run went on after declines, with 18,000 entries in flight.

**Fix.** A run stops at a decline for the payer's own trouble, and keeps in flight at most a sixteenth of the room that a closing would leave, or one part. A later run pays the rest.

**Cost.** A file that lives on the open window's credit takes a round trip for each 140 entries. The part in flight is still declined.

**Test.** `test_the_payers_trouble_declines_one_part_and_leaves_the_others_open`, `NachaFiles.TheOpenWindowsCreditIsNoSureRoom`.

**Open.** The part in flight is declined. `test_the_payers_passing_trouble_declines_no_entry_for_good`, in `test_open_bugs_of_files.py` (*soak*), is expected to fail.
