# R2811: Machines that can start nothing replace all sound ones

**How it shows.** The operators' program makes machines whose agent runs, and whose linker is broken. Six of a seat's seven sound hosts were destroyed for such machines. Rebuilds stopped and the lease ended, and `recycling_failed` was never raised.

**Found by** a model testing fresh hosts.

**Cause.** `warden/recycling.cpp` admits a machine that has started nothing, and counts it as free.

**Proposed rule.** Destroy no host while the newest machines of its role have not served. A closed port or a wrong clock should meet the same check.

**Open: not tried yet.**

**Test.** `test_machines_that_start_nothing_do_not_replace_all_sound_ones`, in `test_open_bugs_of_hosts.py` (*soak*), is expected to fail.
