# W2801: After a restore, a lost window's number names other payments

**How it shows.** Under a cap of 1,000, a member pays 800 in each of two windows. Both are settled, and a restore loses them. Its second retry is declined for good, though its cash was paid.
A member that has posted a lost window's NACHA file gets another file under that number. Posting it credits a customer twice, and skipping it misses a new credit.

**Found by** a model testing what members see across a recovery.

**Cause.** Positions, accounts and ids leap in a recovery, and windows do not. [W1030](w1030-a-lost-windows-number-is-given-out-again.md) guarded only `settle-window`.

**Proposed rule.** Let windows leap, so that an export names one closing. Add an order that credits what was paid for lost windows to the open one, before the ledger is opened. The first test must then give that order.

**Open: not tried yet.** Since [W2800](w2800-a-backup-lacks-a-quiet-day.md), it takes a window that was closed in the last minute, or a restore from an older copy.
A leap alone is not enough: the payments that survived in the open window come again in the file of its new number, so a member must still compare the two.

**Tests.** `test_payments_of_two_lost_windows_can_be_repeated_under_the_cap` and `test_a_posted_windows_number_never_names_another_file`, in `test_open_bugs_of_recovery.py` (*soak*), are expected to fail.
