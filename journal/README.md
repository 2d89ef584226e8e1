# Journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. [Bugs](bugs/README.md) have a folder of their own.
Entries tell what was true when they were written, and name files by the paths of that time.

## Read these first
1. [The baseline](baseline.md): the simplest system that does the job, and what it measured.
2. [Through lanes, or through the leader?](lanes-or-through-the-leader.md): why requests do not pass through the leader.
3. [A view change that does not grow with the checkpoint interval](view-change-from-the-pipeline.md): why it carries only eight locks.
4. [When to give up on a leader](watching-the-leader.md): how a slow leader is told from a slow network.
5. [Keeping a closed epoch closed against an attacker who moves](an-attacker-who-moves.md): why every signature needs a lease.
6. [Start the successor first, or kill first?](successor-first.md): why a rebuild leaves no seat empty.
7. [The warden decides, saves, and only then acts](warden-decides-saves-acts.md): the rule behind every rebuild.
8. [Finding out an old disk](old-disks.md): the problem that took the most attempts.
9. [The live state is its own snapshot](ledger-pages.md): checkpoints without a pause.
10. [Where a transfer's time goes](where-the-time-goes.md): the profile of the main job.
11. [What the changes for speed silently took away](what-speed-took-away.md): read it before removing a sync or a check.
12. [The simulator, and what it found](simulator.md): how most of this is tested.

<!-- scripts/index-journal writes all that follows. -->

## Checking and measuring
- [A siege: strangers and hostile seats at once](a-siege.md)
- [What a stolen warden adds, and other late finds](a-stolen-warden.md)
- [The attacks that won](attacks-that-won.md)
- [The baseline](baseline.md)
- [Making builds and checks cheap](build-speed.md)
- [Checking records from outside](checking-records.md)
- [Fuzzers, sanitizers and a model that fit in every test run](deeper-checks.md)
- [A test and a mutant for every check that safety rests on](mutants.md)
- [One job for a class, and a compile error for a new kind](one-job-a-class.md)
- [Reviewing until nothing is found](reviewing-until-nothing-is-found.md)
- [The simulator, and what it found](simulator.md)
- [A simulated attacker who moves between seats](the-moving-attacker.md)
- [Trying to break the witnesses](trying-to-break-the-witnesses.md)
- [What the changes for speed silently took away](what-speed-took-away.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [Where a transfer's time goes](where-the-time-goes.md)

## History
- [How a vault shard fills itself](copying-history.md)
- [Finding an id among 35,000 segments](finding-old-verdicts.md)
- [An hour at full size](full-size.md)
- [Look-ups after a surge](look-ups-after-a-surge.md)
- [Repairing a segment that no seat has whole](repairing-segments.md)
- [What a segment's file stores besides its entries](segment-file.md)
- [When all shards restart at once](when-all-shards-restart.md)
- [History that is written once](write-once-history.md)

## Operators
- [Held payments in bulk](held-payments-in-bulk.md)
- [The deployer hands over input, never state](joining.md)
- [Signing apart](motions.md)
- [Old and borrowed answers](old-and-borrowed-answers.md)
- [Recovering a long history](recovering-a-long-history.md)
- [Recovering from damaged logs](recovering-from-damaged-logs.md)
- [Recovering from the survivors](recovering.md)
- [Replacing a warden](replacing-a-warden.md)
- [Requests outside blocks are listed, not executed](requests-outside-blocks.md)
- [Signing all that matters, and seeing all that is signed](signed-unseen.md)
- [Keeping a thief out of the operators' way](the-operators-way.md)
- [Upgrading in place, from a stopped cluster](upgrading-in-place.md)
- [What `recover` promises, and testing it at random](what-recover-promises.md)
- [Withdrawing a motion](withdrawing-a-motion.md)
- [Witnessing a warden's state, and an unbounded window](witnessing-a-wardens-state.md)
- [A clock that was wrong leaves no lasting harm](wrong-clocks.md)

## Ordering
- [What a flooding peer may cost](a-flooding-peer.md)
- [A lane for every door](a-lane-for-every-door.md)
- [Keeping a closed epoch closed against an attacker who moves](an-attacker-who-moves.md)
- [A failed read is not damage, and lost state is not lost votes](doubt-and-damage.md)
- [Through lanes, or through the leader?](lanes-or-through-the-leader.md)
- [One log, and what a sync costs](log-writes.md)
- [Finding out an old disk](old-disks.md)
- [One rule for the leader](one-rule-for-the-leader.md)
- [Grouping batches, syncs and summaries](rounds.md)
- [The way back of results](the-way-back-of-results.md)
- [A view change that does not grow with the checkpoint interval](view-change-from-the-pipeline.md)
- [Votes wait for two witnesses, and the marks are gone](votes-at-witnesses.md)
- [A prepare vote that waits for no sync](votes-without-syncs.md)
- [When to give up on a leader](watching-the-leader.md)
- [What door processes cost](what-door-processes-cost.md)
- [Who checks a gateway's signature](who-checks-a-signature.md)

## Processes
- [Checkpoints must not stall the vote log](background-writes.md)
- [Executing on a thread of its own](executing-beside-the-votes.md)
- [Files from another release](files-from-another-release.md)
- [Handshakes without certificates](handshakes.md)
- [Towards 120,000 single transfers a second](highest-rate.md)
- [Watching processes that may lie](monitoring.md)
- [Rebuilding doors](rebuilding-doors.md)
- [Which thread does what](threads.md)

## Rebuilds
- [A successor that was seated unheard](a-successor-seated-unheard.md)
- [Keeping the proof of a fork](keeping-the-proof-of-a-fork.md)
- [Limiting network, disk and processors without privileges](limits-without-privileges.md)
- [A replica that outlived its lease](outliving-a-lease.md)
- [Running exactly the approved bytes, and leaving nothing behind](sandbox.md)
- [Sharing a listener among strangers](sharing-a-listener.md)
- [Start the successor first, or kill first?](successor-first.md)
- [Rebuilds with too little processor time](too-little-processor-time.md)
- [Four compilations, and a layout for each process](variants.md)
- [The warden decides, saves, and only then acts](warden-decides-saves-acts.md)
- [Bounding what the kernel counts by user or by machine](what-the-kernel-shares.md)

## The ledger and its gateways
- [What a flooding member may cost](a-flooding-member.md)
- [An unknown id is never dropped](an-unknown-id-is-never-dropped.md)
- [An audit that cannot be misled, and does not stop the cluster](auditing.md)
- [Choosing a door: a score, a hedge, canaries and ejection](choosing-a-door.md)
- [Holds, returns, caps and windows](clearing-rules.md)
- [An entry that hides each side from the other](entry-format.md)
- [Executing format 2 on one thread](executing-format-2.md)
- [Finding a door again after a blackout](finding-a-door-again.md)
- [A door that answers for others](free-rides.md) (superseded)
- [Hedging a late request](hedging.md) (superseded)
- [A key stands for ids, not for an answer](idempotency-keys.md)
- [The key cache and the payer](key-cache-and-payer.md)
- [Idempotency keys in the journal](keys-in-the-journal.md)
- [The live state is its own snapshot](ledger-pages.md)
- [Old idempotency keys need no import](old-keys.md)
- [One door, or f+1 at once?](one-door-or-several.md)
- [A gateway pays only from the outbox that the ledger knows](one-gateway-one-outbox.md)
- [One quota for each member](one-quota.md)
- [In an overload, gateways share signatures](overload.md)
- [A receipt expires](receipts-expire.md)
- [A door can send a signed read again](replayed-reads.md)
- [A file that is sent again gets its first answer](resent-files.md)
- [Telling a bad door from a stall](telling-a-bad-door-from-a-stall.md) (superseded)
