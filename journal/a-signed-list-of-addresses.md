# A signed list of addresses
Topic: Operators

**The problem.** Moving one seat took edits to 28 files in all four seats, because each agent lists what its sandbox may reach. Once every door had moved, a gateway that restarted found no cluster, and no setting could give it a door.

| Who signs | Verdict |
|---|---|
| Each warden, for its own seat | No ceremony. But the list is the sandbox's firewall, so one stolen warden could open a way out of every other seat's hosts |
| The officers, as first designed | Agents and gateways do not know who is in force. Dismissed officers could sign a list with the highest number for whoever had not yet seen the dismissal, and a new gateway never has |
| The ledger | Nothing could be read from it while the machines cannot find each other |
| **The root** | Chosen. It needs no state, and works at ledger version 2. Moving a seat takes the root anyway, for its warden |

**How it travels.** It rides on what was there: wardens' clock readings, agents' reports, and grants. Each says the number that it has, so nothing is sent twice, and no agent stores anything.
A warden keeps a copy, since after a power cut it may need it to find any other. A running door is not told: a door that moves is a new process, and the others follow within a period.

**Adding or replacing.** For the sandbox a list adds to the genesis file, whose hosts every process dials in any case. A process also keeps every list of its own life, or it would raise `forbidden_address` by dialling a dropped host until the last lease there ended.
For gateways it comes first, and the genesis file's hosts last: an address that was given up may swallow connections, and a list with a slip in it must not cut anybody off.

**`--door` names no seat,** because whoever reads an address out over the telephone does not know it. So a door sends the list before its greeting. A gateway that was looking for another seat hangs up, but has learned where all of them are.

**Moving doors needed no new mechanism.** A warden already brought a door back to an address that new gateways know, with a drain. With a list, those are the list's addresses.

**Not built.** `doors_hidden` still does not page when more than f seats raise it. An old host's entry cannot be removed from `warden.toml`, so it raises `host_silent`. `more_replicas` and its like stay, since release 0.3 documents them.
