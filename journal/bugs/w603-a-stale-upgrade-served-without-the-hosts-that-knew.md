# W603: A stale upgrade could serve without the hosts that knew better

**How it showed.** By reading, as the rest of W188. The old release runs for a moment after the disks were copied, and confirms a transfer. Format 1's marks lag, so only the hosts of the seated replicas refuse the motion.
The new first disks lie on each seat's first host, so the upgraded cluster did not need those machines, and would serve without the transfer.

**Found by** a model reviewing the upgrade.

**Cause.** One refusal counted for all machines only in the guide. And a host looked only at what its disk had executed, while a confirmed block is sure to be on 2f+1 disks only as a lock.

**Fix.** A host also refuses for a lock on the block after the motion's last. An upgraded warden starts its first replica only once the hosts of its seated replica and of later leased ones have reported under the new release,
or it sees an attested header, which shows that f+1 seats have passed that check. A warden without a state waits for all its replica hosts. The hosts are noted in `unsurveyed`, so nothing new is stored.

**Rejected.** Waiting for every host with an old disk. A dead host keeps a predecessor's disk in its warden's state for good, and knows nothing.

**Tests.** `AfterAnUpgrade.*`, `Conversions.NameTheHostsThatCouldKnowOfALaterRun`, `test_a_stale_upgrade_never_serves.py`. Mutant `upgrade-starts-without-the-old-host`.

**Cost.** If those hosts are dead in more than 2f seats, the upgraded cluster starts only once they are replaced. A seat that was left out of the motion, and alone had locked a block when all were killed, needs `--ignore-seat`.
