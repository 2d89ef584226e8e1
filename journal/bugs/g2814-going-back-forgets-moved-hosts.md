# G2814: Going back to 0.3.2 stops payments, if hosts have moved

**How it shows.** At ledger version 2, replica hosts move by a signed list of addresses. The upgrade is then taken back. Each old seat raises `forbidden_address`. With the hosts of all four seats moved, payments stop. With those of two, they went on.

**Found by** a model testing the operator's tools.

**Cause.** Agents of 0.3.2 know no list of addresses. The guide does not name a list as a bar to going back.

**Proposed rule.** Have the steps for going back first put every listed host into `more_replicas`, `more_vaults` and `more_doors`. The test must then take that step.

**Open: not tried yet.**

**Test.** `test_going_back_to_0_3_2_keeps_hosts_that_have_moved`, in `test_open_bugs_of_hosts.py` (*soak*), is expected to fail.
