# Journal

One file for each decision: the problem, what was tried, the numbers, and what we got wrong. [Bugs](bugs/README.md) have a folder of their own.
Entries tell what was true when they were written, and name files by the paths of that time. One whose design has been replaced says so under its title.
The developers, reviewers and testers that entries mention were language models.

## Read these first
1. [Through lanes, or through the leader?](lanes-or-through-the-leader.md): why requests do not pass through the leader.
2. [Prepares promise the disk, and summaries do not](prepares-promise-the-disk.md): what each message proves, and the quicker designs that are unsafe.
3. [Ordering on slots of the clock](ordering-on-slots.md): how batches, syncs and blocks are grouped.
4. [A view change that does not grow with the checkpoint interval](view-change-from-the-pipeline.md): why it carries only eight locks.
5. [One rule for the leader](one-rule-for-the-leader.md): how a slow leader is told from a slow network.
6. [Keeping a closed epoch closed against an attacker who moves](an-attacker-who-moves.md): why every signature needs a lease.
7. [The warden decides, saves, and only then acts](warden-decides-saves-acts.md): the rule behind every rebuild.
8. [Votes wait for two witnesses, and the marks are gone](votes-at-witnesses.md): disks that come back old, the problem that took the most attempts.
9. [History that is written once](write-once-history.md): why a rebuild moves no history.
10. [Idempotency keys in the journal](keys-in-the-journal.md): how a payment is made once, through any gateway.
11. [What the changes for speed silently took away](what-speed-took-away.md): read it before removing a sync or a check.
12. [The simulator, and what it found](simulator.md): how most of this is tested.

<!-- scripts/index-journal writes all that follows. -->

## Checking and measuring
- [A hundred and eighty gigabytes](a-hundred-and-eighty-gigabytes.md)
- [A newcomer founds a cluster, and recovers it twice](a-newcomer-founds-and-recovers.md)
- [A siege: strangers and hostile seats at once](a-siege.md)
- [What a stolen warden adds, and other late finds](a-stolen-warden.md)
- [A verdict at national size](a-verdict-at-national-size.md)
- [The attacks that won](attacks-that-won.md)
- [Auditing format 2, and resuming an audit](auditing-format-2.md)
- [The baseline](baseline.md)
- [Making builds and checks cheap](build-speed.md)
- [Are the changed tests as strict as before?](changed-tests-since-format-2.md)
- [Checking 0.3.2 under faults](checking-0-3-2.md)
- [Checking 0.4.0 under faults](checking-0-4-0.md)
- [Checking records from outside](checking-records.md)
- [Fuzzers, sanitizers and a model that fit in every test run](deeper-checks.md)
- [Were any fault tests made milder?](fault-tests-made-milder.md)
- [Faults against clearing](faults-against-clearing.md)
- [Faults against format 1](faults-against-format-1.md)
- [Faults against format 2](faults-against-format-2.md)
- [Faults against operations](faults-against-operations.md)
- [The figures of release 0.4.0: every run](figures-of-0-4-0.md)
- [Figures of slack](figures-of-slack.md)
- [The figures of release 0.1.0](figures-of-the-first-release.md)
- [The figures of release 0.2.0: every run](figures-of-the-second-release.md)
- [What hostile seats cost at peak](hostile-seats-at-peak.md)
- [Latency against the release, after the new ordering](latency-against-the-release.md)
- [A test and a mutant for every check that safety rests on](mutants.md)
- [The national run](national-run.md)
- [One job for a class, and a compile error for a new kind](one-job-a-class.md)
- [Races in the tests of real processes](races-in-the-tests.md)
- [Releasing 0.4.0](releasing-0-4-0.md)
- [Reviewing until nothing is found](reviewing-until-nothing-is-found.md)
- [The simulator judges keys, and its callers retry](simulating-keys.md)
- [The simulator, and what it found](simulator.md)
- [Testing the first fixes of 0.5.0](testing-the-first-fixes-of-0-5-0.md)
- [The tests that changed with races, spare seats and payments](tests-changed-with-races-and-spares.md)
- [What the fixes since 87b95cb8 cost](the-cost-of-the-later-fixes.md)
- [The first figures without dials, debts and the flood's limits together](the-first-figures-without-dials.md)
- [A simulated attacker who moves between seats](the-moving-attacker.md)
- [The national failure on one machine](the-national-failure-on-one-machine.md)
- [The second national run](the-second-national-run.md)
- [The size of 0.4.0, and why the manual did not shrink](the-size-of-0-4-0.md)
- [The third national run](the-third-national-run.md)
- [Where the time goes at full size](time-at-full-size.md)
- [Trying files, officers and moves as a user](trying-files-officers-and-moves.md)
- [Trying the last fixes of 0.4.0](trying-the-last-fixes.md)
- [Trying to break the witnesses](trying-to-break-the-witnesses.md)
- [Two tiers of tests, and where their time goes](two-tiers-of-tests.md)
- [What one seat, one key or a stranger can still do](what-one-attacker-can-still-do.md)
- [What the changes for speed silently took away](what-speed-took-away.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [Where a transfer's time goes](where-the-time-goes.md)

## History
- [A vault on every store](a-vault-on-every-store.md)
- [Checkpoints in stores](checkpoints-in-stores.md)
- [How a vault shard fills itself](copying-history.md) (superseded)
- [Finding an id among 35,000 segments](finding-old-verdicts.md) (superseded)
- [A follower is told at once that its query has gone](followers-through-a-handover.md)
- [An hour at full size](full-size.md)
- [History keeps up in an overload](history-in-an-overload.md)
- [Look-ups after a surge](look-ups-after-a-surge.md)
- [Ranking stored checkpoints](ranking-stored-checkpoints.md)
- [Repairing a segment that no seat has whole](repairing-segments.md) (superseded)
- [What a segment's file stores besides its entries](segment-file.md) (superseded)
- [Stores on S3](stores-on-s3.md)
- [Storing the journal's tail](storing-the-journals-tail.md)
- [Taking turns at a segment](taking-turns-at-a-segment.md)
- [Testing a backup](testing-a-backup.md)
- [When all shards restart at once](when-all-shards-restart.md) (superseded)
- [History that is written once](write-once-history.md)

## Operators
- [A fresh host for every rebuild](a-fresh-host-for-every-rebuild.md)
- [A recovered ledger stays closed until the root opens it](a-recovered-ledger-stays-closed.md)
- [A signed list of addresses](a-signed-list-of-addresses.md)
- [Held payments in bulk](held-payments-in-bulk.md) (superseded)
- [The deployer hands over input, never state](joining.md)
- [Signing apart](motions.md)
- [Naming the culprit](naming-the-culprit.md)
- [Officers who can be dismissed](officers-who-can-be-dismissed.md)
- [Old and borrowed answers](old-and-borrowed-answers.md)
- [One inventory and one changeover for `recover` and `upgrade`](one-inventory.md)
- [Recovering a long history](recovering-a-long-history.md)
- [Recovering a ledger of format 2](recovering-format-2.md)
- [Recovering from damaged logs](recovering-from-damaged-logs.md)
- [Recovering from the survivors](recovering.md)
- [Replacing a seat, and an operator](replacing-a-seat.md)
- [Replacing a warden](replacing-a-warden.md)
- [Requests outside blocks are listed, not executed](requests-outside-blocks.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Rules for changing officers, seats and hosts](rules-for-changing-keys-and-hosts.md)
- [Signing all that matters, and seeing all that is signed](signed-unseen.md)
- [Signing with an HSM, and founding from a folder](signing-with-an-hsm.md)
- [Sites, host names and IPv6](sites-names-and-ipv6.md)
- [The clearing house's commands, and the export that a member reconciles from](the-clearing-houses-commands.md)
- [Keeping a thief out of the operators' way](the-operators-way.md)
- [Upgrading in place, from a stopped cluster](upgrading-in-place.md)
- [What `recover` promises, and testing it at random](what-recover-promises.md)
- [When a cluster gets version 3](when-a-cluster-gets-version-3.md)
- [A withdrawal takes the abandoned number](withdrawals-take-the-abandoned-number.md)
- [Withdrawing a motion](withdrawing-a-motion.md)
- [Witnessing a warden's state, and an unbounded window](witnessing-a-wardens-state.md)
- [A clock that was wrong leaves no lasting harm](wrong-clocks.md)

## Ordering
- [What a flooding peer may cost](a-flooding-peer.md)
- [A lane for every door](a-lane-for-every-door.md)
- [A leader in an overload](a-leader-in-an-overload.md)
- [Keeping a closed epoch closed against an attacker who moves](an-attacker-who-moves.md)
- [Ceilings that payments do not meet](ceilings-for-paid-work.md)
- [Making ordering cheap between sites](cheap-ordering-between-sites.md)
- [A calm leader copied every batch](copies-in-a-calm-cluster.md)
- [A failed read is not damage, and lost state is not lost votes](doubt-and-damage.md)
- [Through lanes, or through the leader?](lanes-or-through-the-leader.md)
- [One log, and what a sync costs](log-writes.md)
- [One answer to "may this replica vote?"](may-this-replica-vote.md)
- [Finding out an old disk](old-disks.md) (superseded)
- [One debt for each leader](one-debt-for-each-leader.md)
- [One rule for the leader](one-rule-for-the-leader.md)
- [An agreed order of succession](order-of-succession.md)
- [Ordering on slots of the clock](ordering-on-slots.md)
- [Prepares promise the disk, and summaries do not](prepares-promise-the-disk.md)
- [Grouping batches, syncs and summaries](rounds.md) (superseded)
- [Slots that follow the load](slots-that-follow-the-load.md)
- [Slow disks cost latency, and neither leaders nor throughput](slow-disks.md)
- [Spare seats, as built](spare-seats.md)
- [The careful flood, and what stands between p99 and its targets](the-careful-flood.md)
- [The floor between sites, and what lies above it](the-floor-between-sites.md)
- [Where the ordering path lost its time](the-ordering-path.md)
- [The roll call: asking the others before voting](the-roll-call.md)
- [The voting thread's turns](the-voting-threads-turns.md)
- [The way back of results](the-way-back-of-results.md)
- [Thresholds with spare seats](thresholds-with-spare-seats.md)
- [A view change that does not grow with the checkpoint interval](view-change-from-the-pipeline.md)
- [Votes wait for two witnesses, and the marks are gone](votes-at-witnesses.md)
- [A prepare vote that waits for no sync](votes-without-syncs.md)
- [When to give up on a leader](watching-the-leader.md) (superseded)
- [What a flood earns](what-a-flood-earns.md)
- [What a flood is served](what-a-flood-is-served.md)
- [What door processes cost](what-door-processes-cost.md)
- [Who checks a gateway's signature](who-checks-a-signature.md)

## Processes
- [Checkpoints must not stall the vote log](background-writes.md)
- [What one transfer costs in CPU time](cost-of-a-transfer.md)
- [Executing on a thread of its own](executing-beside-the-votes.md)
- [Files from another release](files-from-another-release.md)
- [A door serves repeated handshakes in its spare time](handshakes-at-a-door.md)
- [Handshakes without certificates](handshakes.md)
- [Towards 120,000 single transfers a second](highest-rate.md)
- [A link uses BBR only while it loses packets](lossy-links.md)
- [Watching processes that may lie](monitoring.md)
- [Rebuilding doors](rebuilding-doors.md)
- [Shunning a flooder, and serving only what a peer can need](shunning-and-budgets.md)
- [Sockets on the voting thread, and bulk data apart](sockets-on-the-voting-thread.md)
- [Which thread does what](threads.md)

## Rebuilds
- [A quicker rebuild and restart](a-quicker-rebuild-and-restart.md)
- [A successor in an overload](a-successor-in-an-overload.md)
- [A successor that was seated unheard](a-successor-seated-unheard.md)
- [May a successor skip checkpoints?](a-successor-skips-a-checkpoint.md)
- [glibc's allocator stays](glibcs-allocator-stays.md)
- [Keeping the proof of a fork](keeping-the-proof-of-a-fork.md)
- [Checkpoints that cost little, for 2 million accounts and for 100 million](large-state.md)
- [Limiting network, disk and processors without privileges](limits-without-privileges.md)
- [A replica that outlived its lease](outliving-a-lease.md)
- [How often a warden may end an epoch](pace-of-handovers.md)
- [Running exactly the approved bytes, and leaving nothing behind](sandbox.md)
- [Sharing a listener among strangers](sharing-a-listener.md)
- [Start the successor first, or kill first?](successor-first.md)
- [What rebuilds add to the tail](the-tail-of-rebuilds.md)
- [Rebuilds with too little processor time](too-little-processor-time.md)
- [Four compilations, and a layout for each process](variants.md)
- [The warden decides, saves, and only then acts](warden-decides-saves-acts.md)
- [Bounding what the kernel counts by user or by machine](what-the-kernel-shares.md)

## The ledger and its gateways
- [A budget of time for each member's false claims](a-budget-for-false-claims.md)
- [A change of rights is no new admission](a-change-of-rights-is-no-admission.md)
- [A cheap executor](a-cheap-executor.md)
- [What a flooding member may cost](a-flooding-member.md) (superseded)
- [An executor that is late](an-executor-that-is-late.md)
- [An unknown id is never dropped](an-unknown-id-is-never-dropped.md) (superseded)
- [A gateway asks before its timeout](asking-before-the-timeout.md)
- [An audit that cannot be misled, and does not stop the cluster](auditing.md)
- [What a request costs between gateway and door](between-gateway-and-door.md)
- [Choosing a door: a score, a hedge, canaries and ejection](choosing-a-door.md) (superseded)
- [Clearing for members: paths, clients and commands](clearing-for-members.md)
- [Holds, returns, caps and windows](clearing-rules.md)
- [Commands keep the keys that they have read](commands-keep-their-keys.md)
- [An entry that hides each side from the other](entry-format.md)
- [Executing format 2 on one thread](executing-format-2.md)
- [Finding a door again after a blackout](finding-a-door-again.md)
- [Following a member's feed](following-a-feed.md)
- [Founding a ledger at the newest version](founding-at-the-newest-version.md)
- [A door that answers for others](free-rides.md) (superseded)
- [The HTTP gateway without an outbox](gateway-without-an-outbox.md)
- [Hashing many messages](hashing-many-messages.md)
- [Hedging a late request](hedging.md) (superseded)
- [Holds of a revoked key, and of a limited one](holds-and-stolen-keys.md)
- [The speed of the HTTP path](http-path-speed.md)
- [A key stands for ids, not for an answer](idempotency-keys.md) (superseded)
- [Just after doors fall silent](just-after-doors-fall-silent.md)
- [The key cache and the payer](key-cache-and-payer.md)
- [Idempotency keys in the journal](keys-in-the-journal.md)
- [The live state is its own snapshot](ledger-pages.md)
- [A lost answer does not make payments wait for history](lost-answers.md)
- [What a NACHA run does when it cannot know](nacha-files-that-wait.md)
- [Paying a NACHA file once](nacha-files.md)
- [No dials for lateness: a gateway keeps f+1 doors open](no-dials-for-lateness.md)
- [Old idempotency keys need no import](old-keys.md)
- [One door, or f+1 at once?](one-door-or-several.md)
- [One gateway for HTTP, the command line and the load generator](one-gateway-for-all.md)
- [A gateway pays only from the outbox that the ledger knows](one-gateway-one-outbox.md) (superseded)
- [One quota for each member](one-quota.md)
- [In an overload, gateways share signatures](overload.md)
- [Paying a file once](pay-file.md)
- [Payments by routing number, beside a gateway that cannot read them](payments-and-an-old-gateway.md)
- [Races and trials: a late gateway asks, and a slow door is found with real requests](races-and-trials.md)
- [A receipt expires](receipts-expire.md)
- [A door can send a signed read again](replayed-reads.md)
- [A file that is sent again gets its first answer](resent-files.md)
- [Rules for offers, and for a key's rights](rules-for-offers-and-rights.md)
- [Executing format 2 in replicas, and serving the feed](serving-format-2.md)
- [Telling a bad door from a stall](telling-a-bad-door-from-a-stall.md) (superseded)
- [What the clients add to one transfer](the-clients-speed.md)
- [The member's index: records that a reader can miss](the-members-index.md)
- [When a gateway holds calls back](when-a-gateway-holds-calls-back.md)
- [Which refusals are final: the gateway says so, where the kind does not](which-refusals-are-final.md)
