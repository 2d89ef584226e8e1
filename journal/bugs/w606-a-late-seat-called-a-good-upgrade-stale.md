# W606: A late seat called a good upgrade stale

**How it showed.** One seat was off while the others were upgraded and started. It booted, and ran the old release for a few seconds. All its machines then refused the motion, and the guide said to go back to the old release, which would have lost the new cluster's transfers.

**Found by** a model testing restore and upgrade.

**Cause.** The old warden can read the new cluster's attested roster. It saved the upgrade's own first incarnation as seated, and `upgrade` took that for a rebuild by the old release.

**Fix.** That one incarnation is no sign of a later run. The converted warden also keeps the last number that it had given out. The guide says never to go back once the upgraded cluster has served.

**Rejected.** Accepting every higher incarnation. A higher one shows that the cluster runs on another motion.

**Test.** `test_a_stop_in_a_handover_is_not_taken_for_a_later_run[it has seen the upgraded cluster]`.

**Cost.** None.
