# C2805: NACHA files outgrow the memory of the gateway's unit

**How it shows.** Four dry runs of a million entries each, which the manual allows, take over 1,100 MiB. `keelhold-gateway@.service` has `MemoryMax=1G`. The peak was measured, and the kill was not run. Forty uploads at once took 2.9 GB. The test sends 1.3 million each, the most that HTTP takes: with a million, one run in three stayed under the limit.

**Found by** a model reviewing 0.4.0.

**Cause.** The unit and `gateway/nacha_files.cpp` set their limits apart. A body is read before the four jobs are counted.

**Proposed rule.** One budget of memory, which is charged before the body is read, and which the unit allows for.

**Open: not tried yet.**

**Test.** `test_four_large_files_fit_into_the_gateway_units_memory`, in `test_open_bugs_of_files.py` (*soak*), is expected to fail.
