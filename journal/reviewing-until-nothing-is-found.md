# Reviewing until nothing is found

Topic: Checking and measuring

Each area of the system is reviewed by somebody who did not write it, with the attacker's powers spelled out, and who must reproduce what they report. An area counts as
sound only when a fresh review after its last fix finds no wrong answer. At the time of the table below, two of five areas had had such a review.
The latest reviews, at 60778bd, found no wrong answer in agreement. They found one or more in the gateway, `recover` and the wardens, and so did testers of those fixes. So those three do not count as sound.

## The problem
At f2905ea, 100,000 seeds passed, and reviews still found a double spend. We fixed what they had found, and taught the simulator each class of fault. Then 100,000 seeds
passed again, at af750f9. The question was whether that now meant more.

## What the reviews found
It did not mean enough. These are wrong answers or lost data, by review. Nearly all were reproduced before they were fixed, and nearly every fix has a planted bug.

| Area | Finds, review by review |
|---|---|
| Agreement and leases, against an attacker who moves | 1, 2, 2, 2, 3, 1, **0** |
| The gateway and its outbox | 6, 5, 1, 5, 3, 1, 3, 1, 2 |
| The ledger, history, `audit` and `recover` | 4, 3, 2, 1, 1, 2 |
| Motions, wardens and agents | 3, 2, 2, 2 |
| Clocks and disks | 3, **0** |
| Native code in a sandbox (ways to stay, stall or spread) | 4, 1 |

Two faults were each found by two reviews at once, and are counted twice. The simulator's first 20,000 seeds found two more in the same code: a step of the operator's guide
that did nothing, and advice to members that could pay a key twice.

None of the finds was in the rules of ordering, which have a proof and a model. They cluster where there is neither:

- **The reported window.** Six finds were ways for `status` to call a seat whole too early, five of them after its warden was replaced. The simulator's moving attacker never stole a warden. [Witnesses for the warden's state](witnessing-a-wardens-state.md) closed that class.
- **Calling a payment void.** Most of the gateway's finds were cases in which one copy of an outbox said `void` and another paid. Each fix added a case, until the third review
  removed the answer: a payment that loses its id is now always held. We should have done that first.
- **`recover`,** which no random run exercised. [Now they do](what-recover-promises.md).
- **A dishonest deployer,** who writes every file that a warden and a replica start from. Each fix closed one file, until [machines made those files themselves](joining.md).
- **One key, paid twice.** The later finds in the gateway need an outbox that was rescued, restored or copied, often beside a `recover` that lost the journal's end. They will go on while only the outbox
  knows which payment a key stands for. The cure is for the ledger to remember keys.

## Reproduced, and not fixed
A look-up by a bare id describes whichever payment has that id. After an outbox is restored, that can be another payment than the one that the caller means. A look-up that names the payment's `origin` is safe.

A stolen gateway key can use up its number's ids with one order, whose floor is 2^64 - 1. No answer is wrong: the gateway refuses payments until it is admitted under a new number.
A cap on each step of the floor would only slow the thief, and would add a rule to the ledger, the audit and `recover`, so we left it.

## Read, and not reproduced
- [A near seat that answers pings and never votes](watching-the-leader.md#a-near-seat-that-has-gone) was said to make leaders change for good. In one scenario, with one seat 15 ms away and a faulty one that complained of every leader,
  six leaders fell within 74 ms, and then none for 3 s. Every request was answered. Keeping the timeouts doubled after f+1 quick changes was tried. It was not kept, since no test failed without it, and it gives a slow leader a longer bound.
  It was reproduced later, with that seat further away: see [S27](bugs/s27-a-mute-near-seat-changes-leaders.md).
- After a disaster, a stale lock can make `recover` pay a transfer that was reported void. It reports that part of the journal as not proved, and [does not pay the replacement too](bugs/w20-a-forged-lock-on-another-replacement.md).
- A bad first sector was suspected of hiding a whole log file from `recover`. It does not: the later frames' locks and batches are used, and the log is reported as damaged (`DamagedSalvages.ABadFirstSector*`).
  A replica does pass over such a file. The sector holds the salt, without which a request could pass for a frame. It now [regains the blocks from any one seat](bugs/r10-a-block-at-only-one-other-seat.md).
- The simulator does not recover into another number of seats, and need not: `recover` [refuses that](bugs/w11-recovery-into-fewer-seats.md). Its drills do play void ids, replacements and stale locks.
- `recover --into` asks doors whether the old cluster still answers, so silent doors defeat that check.
- With about 28 seats or more, blocks in which hostile seats use every lane can make a NewView longer than the limit of a message. [It was reproduced later](bugs/s11-large-clusters-outgrow-their-limits.md), and a cluster now has at most 16.
- A sandboxed process's socket buffers are limited only by its host.

## Suspected of wardens, and dismissed
- **A plan that repeats a warden's key.** `deploy` refuses it, and so does each machine's `join`, whoever wrote the founding (`check_keys` in `cluster/deploy.cpp`). A later list could repeat one: that is [C14](bugs/c14-a-list-of-wardens-repeats-a-key.md).
- **A warden that is replaced after every lease has ended.** The other 2f+1 seats resume and seat its replica (`OldWardens.OneIsReplacedAfterEveryLeaseHasEnded`). What stops the bank is replacing more than f: see [R24](bugs/r24-two-wardens-replaced-at-once.md).
- **A host that has missed an upgrade adopts a withdrawal that the upgrade overtook.** It does, and cannot know better: the operators signed the withdrawal, and it names the programs that this host was running anyway.
  When the upgrade arrives the host raises `images_ignored`, and the runbook's step ends that (`ImagesTest.AHostThatTookAnOvertakenWithdrawal*`).

## Suspected of the sandbox, and left as limits
Both need a process that has been broken into, and harm only its own machine. [The threat model](../docs/auditor/threat-model.md) states them.
- **It can use up the machine's memory for TCP.** The guide gives each seat machines of its own, and keeps doors off replicas' machines. So a hostile replica or vault slows only a seat that is already one of the f, and a hostile door only doors beside it.
  The kill needs no TCP: the agent and the watchdog go by their own clocks. It was not tried, since no namespace confines that limit. [The remedies](what-the-kernel-shares.md#what-is-left) cost more than they give.
  That a mere stranger could do the same to an honest door is a bug, [C16](bugs/c16-strangers-fill-a-doors-tcp-memory.md).
- **On a host with two processors it can delay its own kill.** It cannot prevent it: it has at most 1,024 threads, none above the watchdog's priority, and 1,000 of them [delayed it by 20 ms](limits-without-privileges.md#what-went-wrong) in five runs. Where the kernel schedules them in one group with the watchdog, it can be seconds.
  Nothing rests on the moment of the kill. Every honest peer ends the link with the lease, by its own clock, and the bay is neither wiped nor used again until the process has gone. A third processor removes the delay.

## Suspected of ordering and the ledger, and dismissed
- **A lane waits 5 s for an honest lease to end.** That was [S20](bugs/s20-doors-wait-for-an-ending-lease.md). `OverdueRebuilds.*`, `UselessSummaries.*` and `BesideAnEndingLease.*` pay through a lease's last seconds.
- **A key with no money grows the journal with declines.** It does, since an id has one verdict for ever. But a decline takes one entry, and as much of the member's quota as a payment does. Every member has a cent to pass
  between two of its accounts, so refusing declines would stop no thief. The quotas bound the rate, and revoking the key ends it. A hostile seat without a gateway's key adds no entry, since a replayed order has spent its ids.

## Suspected of the gateway, and dismissed
- **A key that is older than 30 days pays again, with no refusal.** It does, and the guide says so. A key is the caller's own text, so one that was forgotten cannot be told from a new one, and keeping all for ever would fill the outbox's disk.
  Ids are kept for ever, and so is the key of a payment that was held.

## Leads that testers had no time for
Two of them lost data or hid a loss, and became [W150](bugs/w150-a-damaged-copy-hides-the-intact-disk.md) and [W151](bugs/w151-a-segment-is-gone-in-every-seat.md). A door's turn could leave a seat without a door
at a first address for 0.4 s; it now waits for the bay that is being freed. `deploy` now refuses port 0, and ports that wrap. Those about marks and shards went with that code.

These stay. None was reproduced, except where that is said, and each verdict is from reading.

| Lead | Why it loses nothing and says nothing false |
|---|---|
| A call that is given up after its first bytes were noticed still costs a handshake, and can count as a flood | The alarm needs 200 connections displaced in a second, and says only that the address opens more than the listener serves. That is then true |
| A hostile warden that names strangers as its hosts raises `forbidden_address` at honest seats (seen on real processes) | Their processes did try that address, and were refused. The runbook says that the same address in every seat points to a warden |
| One process of `bench` froze for good in one run, on a starved machine. The cause is unknown | It is the load generator, and it gave no result |
| `recover --into` writes no first disks if the plan has both `one_machine` and named keys | With named keys each machine's `join` writes them, from `recovered`, which is complete |
| `transfer --id` may say "may yet settle" for ever of a payment with no key that `recover` lost | It reports an unknown outcome, and no verdict |
| Retries of batches during an outage take about 1.3 MB each, so 512 callers come near the unit's limit on memory | A gateway that is killed has saved each payment before it sent it |
| A vault host whose linker fails raises no alarm while another host serves the same store (seen twice) | The store is untouched. If no vault serves, `vault_down` says so |
| A seat that was asked can save up G23's allowance, and close a caller's connection | The caller asks again. A closed connection is no answer |
| Attested headers are outside S30's limit on signature checks | It costs processor time. Every signature is still checked |
| Syncs that take over 2 s in more than f seats may keep view changes from finishing while that lasts, since a view's timeout stops growing at 4 s | Safety rests on no timeout |
| A revoked key's open connections stay on its member's account. A watcher's 64 connections could displace the office's at a warden | Both only deny connections. A revoked key pays nothing, and `status` reports a warden that it cannot reach as silent |
| Seven seats at 30 ms stalled whenever one relay delayed all packets, and was saturated. With a relay for each hostile seat, two floods and pauses made nobody wait over 4.3 s. Rebuilding all seven at once has not been repeated in that way | The relay was the test's, and answers were only late |

One is not cleared: a failed commit of the outbox that only forgets payments halts `transfer` with no word that its own payment is saved. No verdict is false, but its user might pay again.
