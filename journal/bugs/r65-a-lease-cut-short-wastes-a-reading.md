# R65: A lease that is cut short wastes a whole reading of the disk

**How it showed.** After an outage, every replica's disk took 20 s to read. The first lease lasted 15 s, and the second, which should have been 30 s, was cut to 19.3 s in all seats. The first answer came 60 s after the outage, where it had come after 39.
Nothing was lost. Whether it happened depended on the time of day.

**Found by** a tester who ran [R16](r16-a-start-outlasts-its-lease.md)'s case again, on real processes. The fix for [R60](r60-slow-replicas-restart-out-of-step.md) caused it.

**Cause.** A slow disk's leases were cut to end with other seats' even before anybody knew how long reading it takes.

**Fix.** From the first slow process on a disk until one has finished reading it, no lease is cut. After that, leases are brought into step as before.
No lease is longer than R16's fix allows, so the window of vulnerability and the model stay as they are.

At first any process that had not finished kept the next lease from being cut. A host whose clock is ahead ends each lease early, and is then given a stub, which never finishes. So its seat stayed out of step, and R60's stall was back. The simulator found that, with seed 16116.

**Tests.** `SlowDisks.AfterAnOutageOnlyTheFirstLeaseIsTooShortWhateverTheClockSays`, `SlowDisks.TheStubOfALeaseKeepsNoneOutOfStep`, and R60's tests. Mutants `slow-start-stub-counts-as-unread`, `slow-start-cut-before-it-has-read` and `slow-start-never-counts-as-read`.
In one run of R16's case on real processes, the second lease lasted 30 s, and the longest wait, with the outage, was 74.7 s where it had been 97.6 s.

**Cost.** Slow replicas that are out of step can take one lease longer to fall into step: with disks of 12 and 31 s, the first answer came after 181 s, where it had come after 141 (one run each). If a disk was already slow before an outage, a lease afterwards can still be cut and wasted.
The warden's state has a new field.
