# W641: `recover` does not hear the witnesses of a seat that has no log

**How it showed.** Three seats were rolled back together with their witnesses. The fourth had lost its replica's disk, but its witnesses were true. `recover` said Complete, and lacked a confirmed transfer whose votes lay in the same directory.

**Found by** the developer, in a scenario, while checking [W290](w290-recover-calls-old-disks-complete.md) against the report of a model testing leads. That report's own cases no longer showed.

**Cause.** A witness's copy counted only beside a log of its seat, and could discredit only that log.

**Fix.** Any 2f+1 true logs have every decided block, and the batches of every lock. So before it says Complete, `recover` asks every copy of a replica that is not known to be replaced. If one shows more, it refuses, and names the seat.
To say NOT known unasked was rejected: later disks may exist, and only a refusal sends the operators to look for them.

The drills' last excuse for disks that the simulator had rolled back is gone. Such a seat's witnesses are now part of every wreck.

**Tests.** `SalvagesBesideLoneWitnesses.*`, and the mutant `recover-ignores-lone-witnesses`.

**Cost.** A seat that was broken into can force `--ignore-seat` through its witnesses, as it could through its log.
