# W85: A second withdrawal of images undoes an upgrade

**How it showed.** One office submitted an upgrade, and another a withdrawal, before either had reached the hosts. The hosts took the upgrade, and rightly ignored the withdrawal. The second office then withdrew another motion.
All four seats "confirmed" it, and went back to the founding images.

**Found by** a tester of the operator's tools, on real processes.

**Cause.** A withdrawal skips numbers. After the first, the office's list had a higher number than the upgrade that it had never seen, and [W27](w27-a-withdrawal-undoes-an-upgrade.md)'s rule compared only numbers.

**Fix.** A withdrawal now names the list that approved its images, however many withdrawals lie between. It takes the place only of a list with the same images, of one whose images were approved earlier, or of the abandoned one.
Hosts and `submit` share that rule, and a host with a list that the office has never had confirms nothing.

A tester of that fix brought withdrawn images back, from an office that had the abandoned list in force. So the images must have been approved after the host's list itself, and hosts that were never given them confirm nothing.

**Tests.** `ImagesTest.NorDoesASecondWithdrawalFromAnOfficeThatMissedTheUpgrade`, `test_hosts_that_have_an_upgrade_do_not_confirm_an_office_whose_withdrawal_skipped_it`. `ImagesTest.NorDoesAWithdrawalBringBack*`, `test_hosts_do_not_confirm_a_list_that_they_were_never_given`.
Mutants `withdrawal-brings-back-withdrawn-images`, `second-withdrawal-undoes-an-upgrade`, `skipped-upgrade-confirms-a-withdrawal`.

**Cost.** If the hosts are on an earlier withdrawal than the office's, it must hand out its list before it can withdraw again.
