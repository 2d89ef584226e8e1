# Journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong.

## Ordering
- [A view change that does not grow with the checkpoint interval](view-change-from-the-pipeline.md)
- [Keeping a closed epoch closed against an attacker who moves](an-attacker-who-moves.md)
- [When to give up on a leader](watching-the-leader.md)
- [One rule for the leader](one-rule-for-the-leader.md)
- [What a flooding peer may cost](a-flooding-peer.md)
- [Through lanes, or through the leader?](lanes-or-through-the-leader.md)
- [Who checks a gateway's signature](who-checks-a-signature.md)
- [A lane for every door](a-lane-for-every-door.md)
- [The way back of results](the-way-back-of-results.md)
- [A prepare vote that waits for no sync](votes-without-syncs.md)
- [Grouping batches, syncs and summaries](rounds.md)
- [What door processes cost](what-door-processes-cost.md)
- [One log, and what a sync costs](log-writes.md)
- [Finding out an old disk](old-disks.md)
- [A failed read is not damage, and lost state is not lost votes](doubt-and-damage.md)

## The ledger and its gateways
- [The live state is its own snapshot](ledger-pages.md)
- [An unknown id is never dropped](an-unknown-id-is-never-dropped.md)
- [A key stands for ids, not for an answer](idempotency-keys.md)
- [A gateway pays only from the outbox that the ledger knows](one-gateway-one-outbox.md)
- [A receipt expires](receipts-expire.md)
- [Choosing a door: a score, a hedge, canaries and ejection](choosing-a-door.md)
- [Telling a bad door from a stall](telling-a-bad-door-from-a-stall.md) (superseded)
- [Hedging a late request](hedging.md) (superseded)
- [What a flooding member may cost](a-flooding-member.md)
- [One quota for each member](one-quota.md)
- [A door that answers for others](free-rides.md) (superseded)
- [Finding a door again after a blackout](finding-a-door-again.md)
- [One door, or f+1 at once?](one-door-or-several.md)
- [In an overload, gateways share signatures](overload.md)
- [A file that is sent again gets its first answer](resent-files.md)
- [An audit that cannot be misled, and does not stop the cluster](auditing.md)

## Rebuilds
- [Sharing a listener among strangers](sharing-a-listener.md)
- [Start the successor first, or kill first?](successor-first.md)
- [The warden decides, saves, and only then acts](warden-decides-saves-acts.md)
- [Running exactly the approved bytes, and leaving nothing behind](sandbox.md)
- [A replica that outlived its lease](outliving-a-lease.md)
- [Limiting network, disk and processors without privileges](limits-without-privileges.md)
- [Bounding what the kernel counts by user or by machine](what-the-kernel-shares.md)
- [A successor that was seated unheard](a-successor-seated-unheard.md)
- [Four compilations, and a layout for each process](variants.md)
- [Rebuilds with too little processor time](too-little-processor-time.md)

## Operators
- [Signing apart](motions.md)
- [Old and borrowed answers](old-and-borrowed-answers.md)
- [A clock that was wrong leaves no lasting harm](wrong-clocks.md)
- [Replacing a warden](replacing-a-warden.md)
- [Witnessing a warden's state, and an unbounded window](witnessing-a-wardens-state.md)
- [Recovering from the survivors](recovering.md)
- [Requests outside blocks are listed, not executed](requests-outside-blocks.md)
- [Signing all that matters, and seeing all that is signed](signed-unseen.md)
- [The deployer hands over input, never state](joining.md)
- [Keeping a thief out of the operators' way](the-operators-way.md)
- [Withdrawing a motion](withdrawing-a-motion.md)
- [Recovering from damaged logs](recovering-from-damaged-logs.md)
- [What `recover` promises, and testing it at random](what-recover-promises.md)

## History
- [What a segment's file stores besides its entries](segment-file.md)
- [Repairing a segment that no seat has whole](repairing-segments.md)
- [Finding an id among 35,000 segments](finding-old-verdicts.md)
- [Look-ups after a surge](look-ups-after-a-surge.md)
- [How a vault shard fills itself](copying-history.md)
- [When all shards restart at once](when-all-shards-restart.md)
- [An hour at full size](full-size.md)

## Processes
- [Rebuilding doors](rebuilding-doors.md)
- [Which thread does what](threads.md)
- [Executing on a thread of its own](executing-beside-the-votes.md)
- [Towards 120,000 single transfers a second](highest-rate.md)
- [Handshakes without certificates](handshakes.md)
- [Checkpoints must not stall the vote log](background-writes.md)
- [Watching processes that may lie](monitoring.md)

## Checking and measuring
- [The baseline](baseline.md)
- [Where a transfer's time goes, and keeping members apart in `bench`](where-the-time-goes.md)
- [The simulator, and what it found](simulator.md)
- [A test and a mutant for every check that safety rests on](mutants.md)
- [A simulated attacker who moves between seats](the-moving-attacker.md)
- [Fuzzers, sanitizers and a model that fit in every test run](deeper-checks.md)
- [Checking records from outside](checking-records.md)
- [What the changes for speed silently took away](what-speed-took-away.md)
- [What a stolen warden adds, and other late finds](a-stolen-warden.md)
- [The attacks that won](attacks-that-won.md)
- [Reviewing until nothing is found](reviewing-until-nothing-is-found.md)
