# W2403: A return that is repeated before its payment goes to the rest

**How it showed.** A restore lost a credit and its return. The payee repeated its file first, and the return went to the ACH operator for good.

**Found by** a model testing recoveries.

**Cause.** No original was taken to mean that the payment had come through ACH.

**Fix.** For 30 days after a recovery, a return to a member is refused if it has no original, or if its date is before the recovery and its only originals are older than that date.

**Cost.** In that time, a member's payment that really came through ACH is returned by taking its line out.

**Test.** `test_what_was_handed_on_before_a_restore_is_not_paid_after_it`, `spec/nacha_restore.py`.
