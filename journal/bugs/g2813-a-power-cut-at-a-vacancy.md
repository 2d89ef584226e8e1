# G2813: A power cut at a vacancy stops payments, with every machine up

**How it shows.** A new warden finds all its replica hosts filled, and hands the seat to an incarnation that has no disk. The power of all seats is cut before the next handover, which is normally seconds later. Every machine returns, and three seats raise `seats_awaited`. Payments wait for `confirm-disks`.

**Found by** a model testing wrong clocks and vacancies.

**Cause.** `warden/replica_keeper.cpp` exempts a vacancy from `stand_in_for_incumbent`, so nobody answers the roll call for that seat.

**Proposed rule.** While the cluster stands still, every seated incarnation gets a process.

**Open: not tried yet.**

**Test.** `test_a_power_cut_at_a_vacancy_ends_unaided`, in `test_open_bugs_of_hosts.py` (*soak*), is expected to fail.
