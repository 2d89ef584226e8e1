# S30: False signatures keep a warden from reading the clocks

**How it showed.** A hostile warden could answer one question about its clock any number of times, each time with a false list of wardens, and each list was checked. Its seat's doors could add 64 false leases to each answer to a probe,
which was over 11,000 checks a second for nine doors. Both were counted in the warden's parts alone.

By calculation, one seat takes all of an honest warden's thread, and each makes a turn of its loop 0.1 to 0.3 s longer. With four such seats, readings would be older than the 2 s for which they count, and no lease would be signed.
That was not played on real processes.

**Found by.** A review of the code.

**Cause.** A signature that is true is remembered. Nothing limited how many false ones a seat could have checked.

**Fix.** A warden checks at most 100 signatures a second for the lists of one warden's key, and 1,000 for the leases and evidence that one seat's doors pass on. Attested headers were left outside that limit, so that no handover waits for it. They now have [their own](s990-headers-escape-a-wardens-limit-on-checks.md).

**Tests.** `ClockChecks.FalseListsCostFewSignatureChecksAndSilenceNobodyElse`, `RosterWatches.CheckOnlySoManySignaturesASecondForOneSeatsDoors`.

**Cost.** None is known.
