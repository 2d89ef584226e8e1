# Replacing a warden

Topic: Operators

**The problem.** A run on five virtual machines destroyed one seat's machine, and there was no safe way back: a warden without its `state`
would sign again what it had signed. A stolen key was worse, since the genesis file names it for ever.

**Telling a verifier that has only the genesis file.** All of these were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| Wardens' certificates that expire | The only one that needs no news at all. But a ceremony that is missed stops a healthy payment system, and a thief keeps the seat until the date |
| Wardens as replicated state, in the header | The forger writes the header |
| A list that doors hand out | The forger's door leaves it out |
| The list inside every lease, under the warden's signature | Chosen |

To fool anybody, a thief needs f other seats' keys, and a replica's key is no use without its lease, which gives the thief away. The list
also spreads by itself. It costs 8 bytes a lease until a warden is replaced, and 170 more after that (m = 2). What is
left open is f+1 stolen *wardens* against a verifier that is cut off, for which there is the file `warden-list`.

**Incarnations.** Asking the cluster for the highest so far does not work: a signed handover may be held back, and a thief can seat
2^64 - 1. So each term has a range of its own, and a lease or handover outside it is not authentic. For the same reason the first handover
of a term ignores `from` and the rate limit. A thief that hands over once a second would otherwise keep it stale.

**Old disks.** Resuming the old incarnation would let a cluster outlive the loss of every warden at once. It was rejected, because the new
warden cannot know that no other copy of that disk votes. That case goes to `recover`. Vault disks have no votes, and copying a seat's whole
history again needs twice the bays, so those are taken over.

**Starting twice.** Whatever makes a warden's first `state` can be run again by a tired operator. So nothing does, except the first start
with a file named `key.new`, which it renames.

**A wrong guess.** The warden assumed that it always has a replica's disk. The first real replacement crashed it in a loop, while it waited
for its hosts to report.

**Another.** News was to spread by leases alone. But doors prefer the longest lease when they pick endorsements, and that was the old
warden's last successor. The new warden rightly refused every header, waited for one before starting anything, and so no door ever heard. 11 of
12 moments in a rebuild hung like that in the simulator, and a thief could have kept it up for ever. A warden now shows the list to any door
that uses such a lease, or is linked to its holder, since a thief who keeps the hosts would otherwise go on voting there.

**Two holes that a review found.** After a forged list, a door hung up on everybody who showed one for 5 ms. A forgery each millisecond
therefore kept the true list out for good, and a thief who held the hosts kept its vote. Lists now wait their turn, the oldest connection first.
And two motions that were proposed at once gave two lists of which neither had both replacements, so no later motion could be drafted. Drafts now join
all lists, `submit` asks the cluster, and wardens raise an alarm.
