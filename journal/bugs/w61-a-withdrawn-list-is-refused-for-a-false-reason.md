# W61: A withdrawn list is refused for a false reason

**How it showed.** Once the hosts had a withdrawal, `submit` refused the abandoned list by saying that this directory had missed a list, which it had not.

**Found by** the independent check, in `test_every_kind_of_motion_can_be_withdrawn`.

**Cause.** The hosts were compared with the list before the directory was.

**Fix.** A list that the directory itself rules out is refused for that reason.

**Tests.** That test, which now also asks once the hosts have the withdrawal. Mutant `withdrawn-list-blamed-on-the-directory`.

**Cost.** None.
