# Rebuilding doors

Topic: Processes

A door is a process of its own, and its seat's warden replaces it every period: a successor starts in another bay, the predecessor tells its gateways
where that is, and is killed a few seconds later. A door has no disk and no vote, so this needs no handover, no copy and no word from the ledger. Its lease lets it link to
replicas and write one lane, and counts as nothing else anywhere.

## The problem
While the door lived in the replica, every handover moved a quarter of the gateways, every handshake was work for a process that votes, and the one process that a stranger could
reach was the one that held the seat's vote. Taking the door out removes all three. But a process that faces the public is the likeliest to be broken into, so it has to be
rebuilt at least as strictly as a replica, and there are now up to 16 of them in a seat.

## How a door is replaced
| Option | Why, or why not |
|---|---|
| Kill, then start | Simplest, and safe. But each of its gateways loses a connection with requests under way, and redials within 1.5 s, all at once |
| Admit each door through the ledger, as a replica is | That was the first design. Every start costs a block and a warden's signature, and nobody can be admitted while no door runs, unless replicas keep a lane for it. With lanes written in runs, a later lease simply wins its slot, so nothing needs admitting |
| Restart a lost door in place, as a vault shard is | A shard is restarted because its disk is worth keeping. A door's bay holds nothing, or what an attacker left there |
| **Successor first, drain, kill; a lost door is replaced in an empty bay** | Chosen. It is 190 lines in the warden, against 360 for replicas |

The warden takes the successor's word that it serves, since that process has just been started from a clean image. It takes no word from the predecessor: the drain is a fixed
time, and the lease ends whatever happens. If no successor serves, the predecessor is kept until its lease ends, because an old door is better than none and can do no harm that a
fresh one could not.

A door's lane belongs to its bay, not to the door. So a door and its successor write different lanes while both run, and need no agreement on who writes when.

## Keeping gateways spread
A gateway picks one of a seat's doors at random. We first assumed that this keeps doors evenly loaded. It does not. A draining door's gateways scatter over all K doors, the
successor gets only a Kth of them, and each door then gains gateways until its own turn. In a model of just that:

| Doors in a seat | The fullest, against the mean | The emptiest |
|---|---|---|
| 2 | 1.33 | 0.67 |
| 4 | 1.60 | 0.40 |
| 8 | 1.78 | 0.22 |

The fullest door sets the seat's limit, so eight doors would have carried little more than four and a half. Hashing each gateway to an address has the same fault, since the successor has another
address. So the warden gives the predecessor its successor's lease, the `leaving` greeting passes it on, and gateways dial it first. It is a lease and not an address, or a hostile door could
point thousands of gateways at any port that it liked.

A second skew hid in the search for a door. It went round a seat's hosts from a random one, which is fair when one of them is occupied. With three doors followed by three empty bays, four starting
points in six lead to the same door. The search now shuffles.

**Not solved:** a door that crashes names no successor. Its gateways scatter, and its replacement fills only as they lose other connections.

## What a door's lease must not buy
Before this, "not a replica" meant "a vault" in a dozen places. Each place that reads a role was read again. Those that count votes, replies and evidence already asked for a replica, and now have tests
with a door's lease, which can have the same seat and incarnation as a member of the roster. These did not hold, and each now has a test and a mutant:

| Where | What a door could have done |
|---|---|
| The list of a vault's or an archive's neighbours | Fetch history, and index a table of two roles with a third |
| A new warden's survey of its hosts | Leave a file that looks like a segment, and have its bay adopted as a vault shard |
| The limit on new links, which was by seat | Reconnect without pause, and keep its own seat's replica from linking. It is now by slot, and an older lease for a slot is refused without being counted |
| The pace at which a link is read, which was by connection | Have its seat read 32 times as fast. A seat's doors now divide one pace equally, so one that floods takes nothing from the others either |
| The witnesses of a warden's state, which were most of its agents | Door hosts can outnumber the rest, and face the public. Flooding them would have stopped the seat's rebuilds. They are no witnesses |
| Leases' numbers, which began at 1 under each warden | A new warden's doors would have lost their slots to the old ones' runs |

A door's lease has no part in the window of vulnerability. The window bounds how long a stolen key can help to fool somebody, and a door's key never can.

## Two things that the first runs with doors found
Both come from assuming that a door is as good as its seat.

- At four seats a gateway keeps two doors, and never looked for a third, since one of two seats is honest. But doors may be hostile in any number of seats. With three hostile and one honest,
  133 of 761 requests were still unanswered after 30 s. A gateway now moves on whenever both of its doors have failed it.
- Each replica used to show a header with its own signature and a neighbour's, so one could always find a header without a given seat's. Doors all choose the same signers. When one of
  those had lost its warden in a way that only the operators' tool knew of, every door of an idle cluster showed a header that the tool refused. A door now replaces the signature of a replica whose link is gone.

## Who may still call a replica
Wardens must hand over while no door runs, and an operator's tool must be able to count seats, which it cannot do on doors' word. So a replica keeps its port, and refuses during the handshake every key
but a warden's, an operator's and the clerk's. A new warden is unknown to replicas that started before it, so it shows the operators' list in its handshake. A stranger can still cost a
replica a handshake, unless a firewall keeps it away, which is now possible.

`--doors 0` keeps the old arrangement, to compare the two.
