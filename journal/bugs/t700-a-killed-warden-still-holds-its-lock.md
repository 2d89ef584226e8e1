# T700: A test starts a warden while the killed one still holds its lock

**How it showed.** `test_a_warden_whose_clock_is_wrong_is_named_and_signs_nothing_until_it_is_mended` waited two minutes in vain for its alarm, once in CI. It had sent the warden's stderr to `/dev/null`, so nothing said why.

**Found by** CI. A model reviewing the tests suspected the lock, but saw no failure in 100 runs. We then repeated only the kill and the start, with six clusters on four busy cores, and kept the stderr.
In 59 of 187 rounds the warden still had threads when the harness called it gone. In one, the next warden said "process 27859 already holds .../lock", and exited. CI's own log is lost, so that it failed in this way is an inference.

**Cause.** The harness read `/proc/PID/stat`, which describes only the first thread. That one can be a zombie while another has not had the processor yet, and the last thread closes the files.
The race needs the test to lose the processor just after the kill. Otherwise its first look finds the warden alive, and it sleeps for 200 ms.

**Fix.** `Process.alive()` looks at every thread. That also mends the other tests that kill a process and then take its port or its lock. For the same reason, `paused()` now waits until every thread has stopped.
The test keeps the warden's stderr, and is otherwise unchanged. The product was right to refuse a lock that was held, and its supervisors wait for the whole process.

**Tests.** `test_process_harness.py` has a process that outlives its first thread.

**Cost.** None.
