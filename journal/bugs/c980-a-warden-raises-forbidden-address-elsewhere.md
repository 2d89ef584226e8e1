# C980: A hostile warden makes honest seats look broken into

**How it showed.** A warden named strangers as its replica hosts. Honest seats raised `forbidden_address`, saying that a process had tried an address that its role does not need.

**Found by** a review, on real processes.

**Cause.** Processes dial the hosts that wardens name, and agents refuse those that they do not list. The alarm put that down to the process.

**Fix.** The alarm lists the addresses that wardens have named, each with its seat. It is still raised at honest seats: a host that was really added and not listed looks the same, and needs an operator.

**Cost.** Only the agent's log says which address was refused. An address that a warden has only signed a lease for is not in the alarm.

**Tests.** `AddedReplicaHosts.TheAlarmAboutARefusedAddressSaysWhichWardenHasNamedOne`. `test_a_warden_names_a_stranger.py` shows what is open, and is expected to fail.
