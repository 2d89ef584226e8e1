# No dials for lateness: a gateway keeps f+1 doors open

Topic: The ledger and its gateways

A gateway keeps a door open in each of f+1 seats, and dials only to replace one that it has lost. Visits, rotation, widening, the dial budget and hanging up for a late canary are gone.
One exchange of a door remains, for when more than f seats' doors are hostile or gone. The price: such doors now cost up to a minute for each further seat, where they cost a second or two.

**Problem.** [The national run](national-run.md) ended with a p99 of 319 s ([S511](bugs/s511-a-storm-of-hedges-and-dials.md)). The same collapse shows on one machine, with `bench/across_sites.py`. It keeps itself going:
late gateways dial, the handshakes take the processors, and so all are late.

## The trace
These figures are from the study that came first, on another machine, whose 12 cores carried about 24,000 rows a second. Counters were added to the gateways of 7164d066. Seven seats, 16,000 rows a second from 8,000 gateways, two seats silent, well after a surge of 4 s.

| Each second | |
|---|---|
| Handshakes | 1,750 to 2,070. They took 1.1 to 1.3 of the seats' 8 cores, as much as all else that doors did, and as much of the gateways' 4. One costs about six requests |
| Dials for the search, because a request was 1 s old | 700 to 930 |
| Dials to replace doors | 1,280 to 1,830. 320 to 390 doors were hung up on for a late canary; visits displaced others, and a slow dial started a second |
| Of those, for a third seat, which is all that the dial budget covered | 1 to 250, and 700 at the onset |
| Hedges; canaries | 800 to 1,300; 1,450, beside 10,400 to 13,700 first sends |

Between a half and two thirds of capacity, the cluster stopped recovering by itself. Even the start was a trigger, since a new gateway guesses that an answer takes 15 ms.

History has a second loop. With 1,400 new queries a second, gateways made 3,800 to 6,500 retries and 2,100 copies for the search, and 1,270 to 1,410 were answered. Each stuck query also kept its gateway dialling.

## Options
**Run A** is 16,000 rows a second, and two seats fall silent at 20 s. **Run B** is 12,000 with 12% statements and resends, and adds a surge of three times that for 4 s. From the same study:

| | A: p99, ms | Sends a row | Dials | B: p99, ms | Sends a row | Dials | B is calm after |
|---|---|---|---|---|---|---|---|
| 7164d066 | 4,194 | 1.33 | 74,829 | 41,943 | 1.49 | 52,291 | never |
| f+1 doors, and no dial for lateness | 713 | 1.14 | 162 | 5,177 | 1.21 | 168 | 39 s |
| That, with invitations in place of hedges and canaries, and one pause for all of a gateway's queries | 967 (best 549) | 1.02 | 160 | 3,834 | 1.02 | 163 | 15 s |
| The same, moving on a timer in place of invitations | | | | 3,965 | 1.46 | 162 | 12 s |

With invitations, a late gateway asks a spare door, which answers once the request is clearly older than its own queue. They cut the copies, but were no quicker, and under `flood-carefully` their p99 was worse (680 ms against 573).
So this change is the second row alone. Budgets for each gateway, as gRPC has, lost on argument: 60,000 quiet gateways would each hold a reserve, and a hostile leader can spend it with stalls.

## What it gives here
`bench/across_sites.py` on 12 cores of a machine that eight other jobs kept busy, so the figures are rough. Old and new ran **once each**, and every answer was checked. The host withheld at most 0.06 cores.
This machine is quicker than the study's, and 7164d066 did not collapse in run A. It does at 20,000.

| | | p50, ms | p99 | Longest | Sends a row | Dials | Calm after |
|---|---|---|---|---|---|---|---|
| A | 7164d066 | 158 | 467 | 1,799 | 1.10 | 12,116 | 1 s |
| | New | 152 | 483 | 1,272 | 1.11 | 159 | at once |
| A at 20,000 | 7164d066 | 1,196 | 4,096 | 22,396 | 1.25 | 72,961 | never, nor before |
| | New | 201 | 664 | 3,829 | 1.14 | 142 | 16 s |
| B | 7164d066 | 369 | 7,340 | 21,798 | 1.22 | 70,003 | 27 s |
| | New | 178 | 4,981 | 19,811 | 1.29 | 168 | 16 s |
| `flood-carefully` at 10,000, through rebuilds every 60 s | 7164d066 | 3,047 | 10,224 | 25,372 | 1.58 | 104,333 | never |
| | New | 1,081 | 12,845 | 25,324 | 1.72 | 41,749 | never |

"New" is this change before its early exchanges, with the ledger at version 3.

About 150 of the dials are the seats' and the attackers' own. At 20,000 no span of 5 s had a p99 over 1 s, but there was a bad moment 15 s after the trigger, which was not traced.
Beside the flood these 12 cores are too few for either. The dials there include the rebuilds' and the attackers', and were not told apart.

`Storms.*` simulates the loop: 100 gateways at two thirds of capacity, where a handshake costs six requests. When two seats fall silent, 7164d066's gateways make 535 dials, and 2,770 payments wait 15 s later. Now there is no dial, and no backlog.

## The backstop
With hostile doors in more than f seats, all of a gateway's doors can be hostile, and that looks exactly like a slow cluster.

| Choice | Why |
|---|---|
| The seats stand in a line, and an exchange sends the first to its end | No door can change the order, so an honest seat at place h is reached after h - f exchanges. It needs no door that is pinned, and no favourite, which the visits did |
| An exchange for each 30 to 55 s of overdue time, which adds up | The study's rule was "stuck for 4 s, then one a minute". Doors that answer after 3.9 s beat that for ever, and a storm of 5 s has every gateway begin. Ours costs no dial in a stall of under 30 s |
| The open doors still take turns at what is overdue | That is the old search without its dials. It keeps the bound for f seats, which does not depend on scores |
| The oldest query goes to other seats' replicas only from the fourth turn | Only more than f faulty seats need it, and it was the 2,100 copies a second |
| A false reply to a query only ejects the door | The old gateway hung up, unless it was visiting. But the lie may be the replica's, and that door the only way to other replicas |

**Doors that vanish.** A site that loses power closes no connection, and the kernel takes 30 s to notice. With six seats on three sites, one gateway in 15 has both its doors there. Three rules were considered:

- Replace each door that ignores a probe. Beside two silent seats, every stall would then make most gateways dial.
- A short `TCP_USER_TIMEOUT`. It tells a lost machine from a slow process exactly, but a congested link would then cut all connections at once, and the simulator cannot show it.
- **Exchange a door if all of them ignore a probe.** An honest door answers one however slow the cluster is. It takes under 2 s, and runs A and B show no dial from it.

What is left: if one door still speaks but withholds, and all the others have vanished, the gateway waits for the kernel or the exchange.

## What went wrong
- The first exchange left the old door connected for as long as it was needed. `HostileDoorsSearch` (4 seats, seed 31) then failed. The likely cause was that hostile seats kept hanging up, so the seat with a mute door beside the honest one was never left.
  With the door closed at the next exchange, it passes.
- We forgot commands. One ends after 10 s, and starts with the same doors when it is run again, so it would never have reached an honest one. A gateway that has had fewer than four answers now makes four early exchanges.
- Early exchanges then hung up on a door that held a file in an overload, so it queued twice (`Overload.ALargeRequestStandsInOneQueue`). They no longer hang up.
- With other random draws, `withhold_after_stalls` at seven seats took 504 ms, against its limit of 500. We blamed the slow spell, and changing that left the figure exactly as it was. A trace showed that a gateway that has overdrawn its hedges gave a request the whole delay at one colluder, and again at the next after moving it there. Halving that second delay was not enough (529 ms with yet other draws), nor was a limit from the request's first sending: the longest wait was a call that had queued in the gateway before it was signed.
  A short delay for all that was in flight at a verdict gave 418 ms, but made `HedgesRunOutInAClusterThatKeepsStalling` fail. The rule that stayed is the simplest: catching a silent door clears the overdraft.
- A door that hung up every 6 s cleared its seat's record each time, and each time another seat's door got a handshake too. Failures are now remembered for a minute.

## What it costs
- A rebuild of every door costs f+1 handshakes for each gateway, where it cost 2. [That once made us go back to two](choosing-a-door.md#two-connections-and-more-on-need): at 13 seats, with all seats and gateways on one machine and a short period, handshakes saturated it.
  **That case was not timed again.** A seat's share of the connections is never more than at four seats, and on the default period 60,000 gateways at seven seats need under 200 handshakes a second.
- A hedge in a stall costs f copies, where it mostly cost one. Sends a row did not fall, and S511's test of copies still fails. That is for the mechanism that replaces scores, hedges, canaries and turns, which `DoorExchange` and `ConnectionPool`'s line do not depend on.
- A door that is ejected stays connected, so after f hostile doors and one more that hangs up, the gateway needs a dial before it has a reserve.
