# Witnessing a warden's state, and an unbounded window

Topic: Operators

A warden's state counts as saved only once it is on its disk and a majority of its agents have recorded it, and after a start the warden waits for them to say so again. A warden signs a
lease only while 2f others confirm that the lease carries every replacement that they have saved. The window of vulnerability is one formula, and is unbounded unless one predicate shows that the formula applies.

## The problem
[Five reviews in a row](reviewing-until-nothing-is-found.md) found a way for `status` to call a seat whole too early after its warden was replaced, and each fix added a case. The last one
was still open. Warden 3 is down while seat 0's warden is replaced. Warden 1 saves the news and stops, and seat 0's window passes. Warden 1 returns on its earlier state, which no agent could tell,
since it had given no order in between. Wardens 1 and 3 and the thief confirm each other's clocks, and sign leases without the news. The old key and one replica of seat 1 then forge a receipt.

The argument had always been that two sets of 2f+1 wardens meet. That needs the warden in which they meet to remember, and to be heeded. Asking how else either could fail gave two more ways, which no review had found:

| How the news is lost | Now |
|---|---|
| The warden comes back on an old state | Its agents have recorded a later one, so that state is never saved |
| The warden is replaced, by a motion that was written before the news | Its agents' records hold the list, and the successor does not overwrite one that tells of more than its own |
| The signer hears the news, but carries another list, which does not cover it | An answer confirms a warden only if that warden's leases carry the list in it |

## Options
| Option | Result |
|---|---|
| Wait until *all* wardens have saved the news | Rejected on paper. Two old states defeat it, and one dead warden of seven would keep a seat faulty for ever |
| Say "saved" once any agent has had an order since | Rejected on paper. It protects the news alone, and only while that agent is up |
| Let a warden whose list differs go on signing, with an unbounded window | Rejected on paper. The attacker has moved on by then, and a window cannot be reopened |
| Merge lists in a lease | Not tried. Each list needs its own signatures, and a lease has room for one |
| **Every state is recorded by a majority of agents** | Chosen. It replaces the serials that each host remembered, and covers whatever the state will hold in future |

There is no separate check at a start. The state on the disk is simply not saved yet, and an old one never will be. The record has a digest as well as a number, since after a rollback two states can have
one number. If hosts have been added, the majority must hold for every size that the pool has had since the state was written.
That alone was not enough: an old disk has the old `warden.toml` too, and half of six hosts need not meet four of seven. So the first state after a change is witnessed under both sizes, as in Raft's joint consensus.

**The price.** Every decision takes one more round trip and one more sync. A warden stands still while most of its hosts are down, which with the least pool of three means two. The last host breaks a tie: without that, real tests that pause
three spare hosts of six stopped the warden. Two wardens that are
replaced at once, by motions that do not know of each other, can split the others so that nobody signs until the operators sign one list. Before, that raised an alarm and left an old key counting.

**A wrong guess.** At first a warden answered no clock query until its state was witnessed. Two scenarios in which the thief keeps the seat's hosts then failed: the new warden had no agents, so it could not even
say that it existed. It now answers at once, with a reading that brings its list and confirms nothing.

Marks change every second, and five more syncs a second in each seat would compete with the replicas' logs, so they are not witnessed. A lost `marks` file now gives every leased disk a mark that it cannot reach.

## A warden that was replaced, and runs on
A later review found a fourth way to lose the news. The argument counts seats, and takes each seat to have one warden. Seat 1's warden is cut off, so the operators replace it. It keeps running, with a state that was saved
long ago. Then seat 0's key is stolen, and its replacement is saved by seats 0, 1 and 2. Warden 3 was down for both. When it returns, the thief and the *old* warden 1 confirm it, and it signs leases without the news,
though only one key was ever stolen. The model and the simulator both missed it, because both end a warden when they replace it.

So a saved list now confirms for 30 s only, and an idle warden saves its state again every 10 s. Each record is new, so it serves as a nonce. A takeover waits those 30 s more if another seat's warden has been replaced.
Two options were rejected on paper: trusting an agent's report because it has just arrived (the network can hold reports back, and trickle them), and a ping that agents echo (a new message, for what a record already shows).

## In the simulator
`warden_thief.cpp` steals wardens in one seed of twenty. With the witnesses taken out, 3 of its first 139 seeds found the lease without the news. Its first run also found that a thief who answers each clock
query first kept the new warden's answer from being read, so that the takeover never began. Real wardens also learn of a successor when it dials them, which had hidden that.
[`spec/wardens.pml`](../spec/README.md#a-replaced-warden) checks the argument for four seats, and fails when any one of its five rules is taken out.

## The window
"The time since 1970" stood for unbounded, and each unknown had its own line that raised the figure. Now the default is unbounded, and the formula is reached only through `can_account_for_seat`. That
took in four things that had been left out: a state that is not yet witnessed, a clock that is not confirmed, a list that lacks news, and the age of an inherited vault disk.

## Disks that nobody ordered
Old disks in all spare bays stopped a seat's rebuilds, and so did a predecessor that had filled every host. Both are now *strays*: disks in bays that the warden has wiped or inherited, of which it has no record. They are
wiped once the seat is whole without them. Files in any other bay still stay, since they may be another cluster's.

A seat with no replica that can vote, and no empty host, never becomes whole. Wiping the disk that looks oldest would trust what an attacker wrote on it. Instead the warden hands the seat to an incarnation that has no disk.
Once 2f+1 seats have that on disk, no stray can serve again. Once the seat's vault has verified the whole journal, none holds anything unique. Then one is wiped. A seat whose replica is merely down is not given up in this way,
because several seats could then be empty at once, and that is a stall for good.
