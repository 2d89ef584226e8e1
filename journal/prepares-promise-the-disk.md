# Prepares promise the disk, and summaries do not

Topic: Ordering

**The problem.** The longest stage of a transfer was from its batch's arrival to the proposal: 3.5 ms at four seats and 6.5 at seven, and 6.3 and 11.8 in the slowest 1%. A batch was synced, then listed, then listed by 2f+1, and only then proposed.
Every proposal carried those summaries, and every summary woke every replica.

## The options
Prototypes ran at 30,000 requests a second, on 32 cores with one disk, for 5 s without faults. Times are medians of three runs, p50 / p99 in ms. All but the first two rows also had slots, and sockets on the voting thread.

| Prototype | 4 seats | 7 seats | Syncs a block |
|---|---|---|---|
| The release | 9.1 / 16.1 | 17.2 / 30.5 | 10 / 22 |
| With a stand-in for witnesses | 10.1 / 16.4 | 18.7 / 36.4 | 16 / 35 |
| Propose what the leader holds, and sync batches and lock together (unsafe) | 4.7 / 9.0 | 7.8 / 15.5 | 4 / 7 |
| Prepare after the batch's sync, and propose on f+1 summaries | 6.1 / 13.2 | 9.7 / 21.8 | 7 / 14 |
| The same with the stand-in, and slots of 2.5 and 4 ms | 6.9 / 12.7 | 11.4 / 22.3 | 18 / 33 |

So safety takes back about half of the gain. We built the last row, because [the models](../spec/README.md#batches) break every cheaper one.

| Variant | What the models show |
|---|---|
| One sync for batches and lock | A witness saves a lock whose batches a power cut takes. The cluster stops for good |
| The same, and void or forget a lock without batches | It forks, with one old disk and one hostile seat |
| Only f+1 of a lock's prepares wait for the sync; or an adopted block needs no batches | One honest copy, so one old disk stops the cluster |
| The leader goes by its own tags, or does not check its proof | One false signature stalls an honest leader's block |
| One batch for each number; copies count against the door's credit | A door stalls an honest leader's block |
| A rival replaces a batch; batches go when the view ends; a carried block is authenticated again | A lock that can never execute |
| A prepare covers only what is new since the block before | A forged transfer executes |

Not built: a fast path on 3f+1 votes never fires beside a silent seat. A two-step commit works only at four seats, for 0.4 ms on one machine and 11 ms between sites, and needs a second view change.
Executing on the lock gained 11 ms of 62 between sites and nothing on one machine, and the ledger would have to undo eight blocks.
A leader that checks every request's signature could skip the summaries: by arithmetic, 48 ms in place of 52 between four sites, for up to 2.5 cores at 30,000 a second.

## What it gained by itself
`bench/trial.py` at 30,000 a second for 6 s, with witnesses and without rebuilds, on 32 cores with one disk. Both sides had slots, and sockets on threads of their own. Times are p50 / p99 in ms, for three runs each.

| | 4 seats | 7 seats |
|---|---|---|
| Certificates | 7.9 / 12.9, 7.4 / 13.3, 7.1 / 11.3 | 13.4 / 23.0, 12.5 / 23.0, 11.9 / 28.2 |
| This, as first built | 7.7 / 16.6, 6.5 / 13.6, 6.5 / 11.1 | 11.8 / 24.1, 10.9 / 21.5, 10.5 / 39.4 |

So p50 fell by an eighth, and **p99 did not fall.** It took 1.4 more cores at four seats, and an honest leader was deposed in two of nine runs without an attacker. With f seats silent, one run each gave 9.3 / 24 and 17.9 / 47.
Two changes followed, on reasoning and not on a trace: [one block for a slot](ordering-on-slots.md), and the clock that waits for a sync, below. Nothing was measured between sites.

## What changed on the way to the code
- **The plan had the leader hold all that it proposes,** and reminders bring it the batches. But then hostile doors can starve it of 2.25 MB for each seat while its followers' clocks run. Pacing the reminders would instead let a hostile leader throttle every lane to that pace.
  So the leader may also propose what 2f+1 list, as before. That needs one guard, which `rounds.py` shows: a hostile seat could replay such summaries after a power cut has taken the batch. Argued, and not tried the other way.
- **The plan sent every follower each batch that it had not listed.** But the leader proposes on the first f followers' summaries, so the other 2f would get a copy of nearly everything: 46 MB a second at seven seats, by arithmetic. Copies now start when a follower has had to ask.
- **Copies need no quota and no queue of checks.** A follower takes one only behind a proof, so it has already passed an honest replica's quota.
- **A proposal is still the leader's vote when its sync is over,** as it always is between sites. That saves a signature, and a message and a check for each follower.
- **Three margins for ending leases became one,** and the word "seen certified" went. That closed [S35](bugs/s35-an-ending-lease-that-only-a-follower-sees.md).

## Wrong guesses
- That summaries to followers could always wait for a vote. Hostile seats that end an epoch every few milliseconds then kept an honest lane from being seen certified, and a payment took 3.0 s against a bound of 2.5.
  An epoch's first batches now wait for no slot, and the backstop keeps a lane that was cut off owed until it can be certified again: 1.9 s at seven seats and 2.8 s at ten, against 2.1 and 2.9 before.
- That a follower could time the leader from a batch's arrival. It deposed a leader that kept within its bound, since the batch may wait for its slot. The clock starts with the follower's own summary.
- That the leader's own part needs no disk. Its reservation does, and summaries no longer stop when disks do. So a follower's clock also waits for its own sync.
- That a seat's clock outlasts a handover: [S260](bugs/s260-a-block-dated-by-a-predecessors-clock.md).
